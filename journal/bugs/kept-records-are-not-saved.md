# Records that a node keeps from its own history are not saved

## Who found it

An independent tester, a model, left it as a lead.

## How it showed

It was read, and not run. A node that installs a snapshot with lost records fills them in from its old history. A
restart before its next snapshot would have lost what may be the last copy.

## Cause

Only records that a peer supplied asked for a snapshot.

## Fix

These do too, so it is taken as soon as the node is in touch. A crash in that second can still lose them, if no peer has
fetched them.

## Test

`MendingTest.aSnapshotWithLostRecordsDoesNotTakeThemFromANodeThatHasThem` checks that the history reports it. It cannot
be compiled without the fix.
