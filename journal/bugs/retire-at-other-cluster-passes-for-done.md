# `keyring retire` at another cluster passed for done

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

It said that nothing more was written under the key, and a guard still took its ticket.

## Cause

The command ignored the receipt.

## Fix

It names a key that the cluster never granted, and exits with 4. The ticket's cluster cannot tell, since a recovered
cluster rightly has tickets of a former id.

## Test

Only the tester's script.

## Cost, and what is left

Not timed.
