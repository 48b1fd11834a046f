# O4, LB3: a withdrawn node is sent the log after a restart

## Who found it

An independent tester, a model, on the running programs of 0.3.0. Another found a fault in the first fix.

## How it showed

The others restarted before their next snapshot, and the withdrawn node received every later entry.

## Cause

Links asked the ledger, which is replayed only after an election and a commit.

## Fix

The start, which reads every entry anyway, notes the withdrawals among them, as does each append. Such a node is sent no
entries. A separate file, written on applying, would have missed a withdrawal that was committed and not yet applied.
The first version refused all links, so a follower with an uncommitted withdrawal of its leader never learned that it
was void.

## Test

`WithdrawnNodeIT`. It fails on the jars of 0.3.0. The tester's script now exits with 0. That run was before the second
version, for which `PeerAccessTest` has a test.
