# Partly fixed: a leader that cannot be dialled keeps the lead

## How it showed

A tester, a model, dropped all that was sent to the leader's three ports. No revoke was accepted and no valid job ran for
the whole 30 s.

## Cause

Heartbeats go by connections that the leader opens, and forwarded calls by those that the followers open. A follower that
hears heartbeats rightly does not campaign, since only its own way may be broken.

## Fix

Each answer to a probe names the members that the node cannot dial. A node that a majority has named for 0.7 s is unfit, as
with a stalled disk: it hands over, goes last in elections, and says so in the status. The wait grows with the round trips.
Having followers give the leader up was not built. It would change the rules of elections, and the old leader could win again.

## What is left

That missed slow and narrow links, and a starved process. [Judging the leader](../judging-the-leader.md) covers those,
and says which leaders still stay.

## Test

`FailoverTest.aLeaderThatMostNodesCannotDialHandsOverAndSaysWhy`, which failed before the fix.

`ServiceJudgeTest` has the expected failure, on a fake clock: a leader that takes 0.9 s over every proposal stays for ten
minutes. It covers only the judge. A fix must also time the core's queue, which `ServiceWatch` leaves out. On real nodes
the test would pass whenever a busy machine caused an election.
