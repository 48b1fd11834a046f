# L4: at a mass of end dates, a receipt named work on another patient's grant

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
6,000 grants ended at one moment, while a component had an effect open on the last. The first patient's signed receipt
waited 2.5 s for it, and listed it under `open_work`.

## Cause
Ends beyond a batch are announced to hosts ahead of their revokes, as extra changes of the batch's first revoke. The
agent could not tell them from that revoke's own change.

## Fix
The feed marks the runs of announced changes. The agent still raises those cells and aborts their effects, but holds
nothing for them. The grant's own revoke repeats the change, and holds as usual. Sending them in a list of their own was
turned down: an agent of 0.3.0 would pass over it, and work past the end date. It passes over the mark instead, and
behaves as before.

## Test
`ReportsTest.anAnnouncedEndAbortsItsEffectAndHoldsOnlyItsOwnRevoke` and
`EndDatesTest.eachRevokeOfAMassIsFedWithOneChangeOfItsOwnAndTheRestAreMarked` failed before the fix.

## Cost
The agent link has version 4, so log nodes must be upgraded before agents and feeders. The log's entries and the feed's
digest are unchanged.
