# A consumer that dies leaves its spare copies behind

## Who found it

A fixer, a model, by reading the code. No tester has shown it on the running system.

## How it showed

The group's offset had passed three jobs, and their copies stayed under the next owner.

## Cause

Only an owner that had kept a job, or had inherited one, ever deleted copies.

## Fix

Two seconds after each takeover, the copier's thread asks whether the partition has any topic of copies, and follows it
if so. Treating each takeover as a kept job was simpler, but every consumer would then have waited for the brokers as
it closed, and warned of copies that it never needed.

## Test

`SpareCopiesIT.theNextOwnerDeletesTheCopiesOfOneThatDiedAfterItsCommit`.

## Cost and what is left

Each consumer has one more thread, and each takeover makes four requests from it. The copies of a group that never runs
again stay.
