# A restored cluster never starts if most nodes lack the data

## Who found it

An independent tester, a model, on the running programs.

## How it showed

With the restored data on one node of three, nobody was elected, although the manual says that one is enough.

## Cause

The Raft library refuses a pre-vote to a node that is not in its configuration, and an empty joining node has none.

## Fix

Such a node grants a pre-vote to a member of its own list by itself. The start gate still judges it first, and the vote
itself is the library's.

## Test

`RestoredClusterIT.oneNodeWithTheRestoredDataIsEnough`.
The tester's script now exits with 0.
