# The start gate

## The problem

Commit an entry on A and B. Put back an old copy of B's disk, and cut A off. B and C elect a leader
without the entry. Every library that we tried does this, and B cannot tell that its disk is old.

## Options

| option | verdict |
| --- | --- |
| Gate only an empty disk, or rejoin under a new name | Misses the old disk |
| Ask a majority, counting oneself | Loses entries (`COUNT_SELF`) |
| Ask enough others to meet every majority | Loses entries on five nodes, in the three ways below |
| Force an election at each start | Not built: every rolling restart would stall accepts once a node |
| Always ask everyone | One dead node would block every restart |
| The leader and enough witnesses, or else everyone twice | Chosen |

The first way is the recovery rule of Viewstamped Replication. The second is what lets a whole cluster
start.

## Three ways in which asking enough others fails

1. **An acknowledgement outlives its disk.** X acknowledges an entry, loses it, and hears from three nodes
   that do not have it yet. The leader then reaches one of them, and commits with X's old acknowledgement.
   So the leader itself must answer (`NO_LEADER`).
2. **So does a vote.** X votes, forgets, and hears from three nodes that have not voted yet. The candidate
   is unknown to all of them, so X cannot ask it. We first tried to bound the forgotten term by way of
   pre-votes. On paper that only moved the problem, since a pre-vote can be forgotten too. The cure is on
   the candidate's side: once it has enough votes it checks that no voter has restarted, so all were held
   at one moment (`NO_CONFIRM`). That costs one round trip in each election.
3. **Answers are not a snapshot.** The entry can move to a node that has answered, and be lost by one that
   has not. So everyone answers twice (`NO_SECOND_ROUND`).

## The model

`models/gate.pml` sorts the nodes after every step, so that states which differ only in their order are
one. Complete searches, with no violation:

| nodes | terms | restarts | states | in CI |
| --- | --- | --- | --- | --- |
| 3 | 3 | 2 | 2.8 million | yes |
| 3 | 2 | 3 | 3.3 million | yes |
| 3 | 2 | 4 | 14 million | no |
| 3 | 3 | 3 | 30 million | no |
| 5 | 2 | 1 | 1.0 million | yes |
| 5 | 2 | 2, one survey and one campaign at a time | 9.7 million | a part of it |

Five nodes with two restarts and no such limit ran out of its 12 GB after 93 million states, with no
violation so far. Each of the ten switches gives a counterexample.

The model's first counterexample was a mistake in the property. It asked a late leader of term 2 to hold
an entry of term 1 that was only committed in term 3, which Raft does not promise.

The model has one entry a term, and checks safety only; [restart-mark.md](restart-mark.md) adds changes of members. `StartGateTest` shows on real
nodes that the gate opens.

## What we accepted

After a power cut, five nodes wait for the fifth. With four, two of them could be the lost disks, and the
fifth the only copy. Assuming one lost disk would lift that, and weaken the promise.

Two empty disks of three are outside the assumption. The nodes can see it, so they refuse. Empty disks
beside a log that has only ever held uncommitted first entries are allowed, or a crash during founding
would need an operator.
