# A confirmation that was repeated after an upgrade undid an extension

## Who found it

A model tester, by reading the code.

## How it showed

A grant was confirmed with an end and then extended, both under release 0.5.0. After the upgrade, the same confirmation
gave it the earlier end again.

## Cause

The ledger [remembers each confirmation's end](second-confirm-keeps-later-end.md) only from entries of version 6 on.
Without that row, a repeat looks like a corrected export.

## Fix

The state of 0.5.0 is the same whether the later end came from the first export or from an extension. Ignoring the
earlier end would let access outlive a corrected export, so only a hold is safe in both cases.

A recovery that is opened by an entry of version 7 is marked as keeping every end. In any other, an earlier end for a
grant without that row changes nothing, and gets the outcome `end_in_doubt`. The command then holds the grant, as it
does for a break, and exits with 4. A hold that has been lifted is not placed again.

The first design was a hold by the log at that end. It would need a second kind of stored end, and nobody would be
there to read why the grant had stopped.

## Test

`RecoveryTest.norDoesARepeatAfterAnUpgrade` was the expected failure, and now also checks the outcome.
`LateEvidenceIT.aGrantWhoseEndIsInDoubtIsHeldUntilThatHoldIsLifted` checks the command. It writes the outcome into a real
node's answers, since the CI has no older release. A script that upgraded real nodes of 0.5.0 one by one showed the hold,
and that the extended end stayed.

## Cost

Such a grant is held at once, and not only from the doubted end. A recovery that was opened by an entry of version 6
cannot be told from one of 0.5.0, so there too the first end for a grant that was confirmed without one causes a hold.
A program that calls the API itself must place that hold, and an older command does not know the outcome. Not timed.
