# B4: a portal's token revokes a whole app

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

A target whose patient was left out ended every patient's grants to the app.

## Cause

One role covered both.

## Fix

Such a target needs `admin` as well. A batch is refused whole. In a group only that revoke is refused, since the others
may belong to other callers of the same client.

## Test

`WholeAppTest`. Both tests fail on the jars of 0.3.0.

## Cost

Incident scripts need new tokens before the upgrade.
