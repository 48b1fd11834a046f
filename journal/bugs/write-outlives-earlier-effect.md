# A write outlived the ticket of an earlier effect

## Who found it
A model tester, on real processes.

## How it showed
A request fetched data inside `guard.call`, and wrote it to a file and a socket 6 s after that grant's receipt.

## Cause
A work noted an effect's tickets among its sources, which the response reads, and never in the unit that the gate reads.

## Fix
The unit gets them as *fetched* tickets. Every output outside an effect needs those. A later effect does not, so a loop over
patients outlives one patient's revoke. An effect that is open around another gains the inner one's. See [every task is a work](../every-task-is-a-work.md).

## Test
`WardIT.anEarlierEffectsRevokeStopsAPlainWriteButNoOtherPatientsEffect` failed on 0.6.0. The tester's script holds.

## Cost
After the revoke of any earlier effect's ticket, a work's plain writes and sends are refused and its log lines are withheld.
A long loop avoids that with a `Work.begin` for each patient. An effect that brings a new ticket, or that is inside another,
costs a walk of a few frames. That was not timed.
