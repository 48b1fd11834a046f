# Two changes at once left a removed issuer trusted

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

One administrator changed an issuer as another removed it. The log ended with it removed, but one node went on signing
its people in, and every node took those tokens.

## Cause

Both changes got the same revision, and a node skipped a revision that it had seen.

## Fix

From entries of version 9 on, a setting can name the value that it replaces, and the second change is refused and
repeated by its client. For a leader of 0.6.0, a node also compares the whole setting, and a removal ends the sign-ins
of its own revision.

## Test

`SignInTest.ofTwoChangesFromOneRevisionOnlyTheFirstIsMade`.

## Cost, and what is left

Under a leader of 0.6.0, two changes that are no removals can still share a revision, so the first one's sign-ins
outlast the second.
