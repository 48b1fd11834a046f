# K3, narrowed, and now a limit: `node trust` can lose a revoke

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

n1 and n3 accept a revoke while n2 is down. The power fails, n3 is gone, and n1's disk is put back from before the
revoke. `node trust` on n1 and n2 starts a log without it.

## Cause

Nothing that is running has any trace of the revoke.

## Fix

None is possible. Take a second run in which the power fails just after the copy was made, and nobody touches a disk. n1
and n2 have the same disks and the same empty memory in both, so the command does the same in both. Starting loses the
revoke in the first, and refusing in the second is what the log does without the command.

It is narrowed by the hosts that outlive the power cut. Nodes tell agents and feeders the index of their last applied entry,
and those name the highest in each Hello. `node trust` refuses if that is beyond the longest running log. A revoke's position
would not do: a node at its gate has not replayed its log, so it does not know its own. The index also shows a lost grant.

A revoke is accepted before any host hears of it, so the rest stays. It takes a lost and a rolled-back disk of three, which
breaks the second assumption of `docs/safety.md`, and `docs/log-nodes.md` states it.

## Test

`RestartMarkTest.trustInADiskThatWasPutBackIsRefusedOnlyIfAHostHasHeardOfLaterEntries` asserts both sides of the limit.
`LostMinorityIT.aHostThatHasHeardOfALostRevokeKeepsAnOldDiskFromBeingTrusted` runs the real programs.
