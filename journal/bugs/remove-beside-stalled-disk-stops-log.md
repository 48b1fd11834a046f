# OA3: a removal beside a stalled disk stops the log

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

The change could not commit, and could not be undone.

## Cause

A member counted if it answered, whatever trouble it reported.

## Fix

The majority that is left must be sound. The leader waits up to 5 s for that, since a busy disk stalls now and then.

## Test

`MembershipTest.aRemovalThatWouldLeaveAStalledDiskInTheMajorityIsRefused`. It was not run without the fix. The tester's
script was not run again.
