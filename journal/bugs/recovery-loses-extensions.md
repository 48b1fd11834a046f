# Narrowed: a recovery lost the extensions of its gap

## Who found it

A tester, a model, who used the console of 0.6.0.

## How it showed

A grant that was extended in the gap was revoked at its old end, although the export had the new one.

## Cause

A confirmation takes the earlier of the two ends, so that a wrong export cannot lengthen access. But that makes a revoke,
which cannot be undone, out of a doubt.

## Fix

[A first fix](recovery-revokes-extended-grant.md) had the revoke wait for `time confirm`. Now `recover confirm` also looks
up each grant that has an end in the export. If that is over a day later than the log's, and the grant is about to be
confirmed, the command holds it and then extends it. It neither works nor is revoked until an operator decides.

| Option | Why not |
| --- | --- |
| Take the export's end | An end that was brought forward before the gap, and that the consent system never heard of, would be undone. |
| Only name those rows | The revoke would still come unless someone acts in time. |
| Hold the grant only when its old end comes | The ledger would need a second time for each end, on the path that announces millions of them. |
| Count any later end | An export that gives only days would have every dated grant held. |
| Count an empty end as a later one | Many exports have no ends at all. |
| Do it for confirmed grants too | A repeat of the same export would undo an end that was brought forward since. |

## Test

`RestoreStepsIT.aGrantThatTheGapMayHaveExtendedIsHeldAndNotRevokedAtItsOldEnd`.
`RecoveryTest.aGrantThatTheGapExtendedToNoEndIsNotRevoked` is the expected failure for what is left.

## Cost, and what is left

A file with ends is read once more and looked up, which was not timed, and its token needs the roles `lookup`, `grant`
and `revoke`. Each such hold must be lifted. An extension by less than a day or to no end must still be sent again, as
must one whose old end `time confirm` has reached before the export was confirmed.
