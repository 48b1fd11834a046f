# The outside check of 0.6.0

A model that wrote none of the code recorded what clients sent and got back while nodes, feeders and hosts failed, and
judged the record with checkers that share no code with the project. **It found no bug.** It ran the programs of 606caa41,
unchanged, as separate processes on eight cores of one crowded machine, so it says nothing of speed or of a large fleet.
It was [repeated after the last fixes](#repeated-after-the-last-fixes). That found no bug either, but two of its eight
runs met a case that the checkers do not know, and got no clean verdict.

It extended the earlier testers' recorder with a caller and a checker for the stream, lists and erasure. Calls went by
HTTPS to any node, through the Java client and through the command.

## The promises that it checked

| Promises | What the record had to show |
| --- | --- |
| Revokes and epochs | No accepted revoke is lost, keys work once, every answer fits one order, counts and histories are right, and no end comes early |
| Withdrawn access stops | No effect follows the bound, a complete receipt, `last_stale`, a hold or a drain, and "revoked" is true |
| Receipts | None changes, all complete, their times and outcomes are true, and both verifiers take them |
| The stream | Each page has exactly its receipts' events, also for one app and a confined token, and `complete_through` is true |
| Lists | Each has just the grants that were ended, whichever nodes gave its pages, and a shortened file is refused |
| Erasure | A report shows the standing statement, a reset voids it once, and no wrong statement is taken |
| Upgrade and restore | Receipts and epochs stay, and no valid job is refused while nodes, feeders and agents are upgraded |

## The runs
All but the last had two feeders, three hosts and six components. Nodes were killed, paused and cut off, alone and by
site. They came back with old or empty disks, their disks filled or slowed, and a minority's clocks were up to a day off.

| Run | Faults | Requests | Receipts | Effects | Events read | Lists |
| --- | --- | --- | --- | --- | --- | --- |
| Five nodes in three sites | 43 | 52,917 | 36,501 | 6,656,079 | 92,574 | 139 |
| The same, under holds | 38 | 16,682 | 3,913 | 174,093 | 16,194 | 194 |
| Three nodes, with a change of members | 25 | 37,587 | 28,278 | 3,835,514 | 69,033 | 168 |
| Three nodes, under holds | 14 | 7,507 | 1,878 | 89,148 | 6,560 | 115 |
| An upgrade of three from 04dc6709 | none | 98,525 | 47,270 | 6,817,536 | 112,759 | 226 |
| The same, with 700 revokes a second offered | none | 107,062 | 86,692 | 3,244,965 | 191,157 | 231 |
| An upgrade of five, with 400 a second | 30 | 174,696 | 138,625 | 5,298,024 | 285,368 | 235 |
| The same, with the harness mended | 26 | 82,155 | 73,239 | 3,458,131 | 157,026 | 66 |
| An upgrade of three, under holds | 22 | 44,522 | 6,721 | 277,413 | 19,046 | 306 |
| One caller through a recovery and a restore | none | | 87 | | 153 | 330 |

Requests leave out those for the stream, lists and erasure. Under holds, a component records at most one effect a
millisecond for a ticket. In the other runs the latest effect came 2.0 s after its revoke was accepted. The upgrades
without faults refused no valid job, and the verifier of 04dc6709 took the receipts of both releases.

## Alarms that were the check's own
- The first two upgrades under faults reported a node that did not recover. An old node had been down while most were upgraded, so
  those took over, and it then [could not start](../docs/operations.md#while-the-nodes-run-two-releases), as the manual
  says. The harness now upgrades such a node, though its one run since did not need to.
- The first run of five nodes asked twice for a page of over 50,000 rows, and was rightly refused.
- Two early runs were stopped with no verdict, since other work had taken their cores. In both, a node took over 90 s to
  be ready again.

## Planted violations
The three checkers, of revokes, of holds and of what follows a revoke, each found 14 of 14 violations that were planted in
a record. On one record the last at first missed a dropped event, which closed a whole patient's hold. It was made stricter,
found that, and passed the three records with holds again.

A real component that acted after its permit had closed was named for 7 effects after a complete receipt, and 9 after
`last_stale`. Its latest came 3.9 s after acceptance, so only a planted record has tested the check of the bound itself.

## Repeated after the last fixes
Another model that wrote none of the code ran the check once on 9b1e56c9, three clusters at a time on eight cores each.
**Its verdict was "incomplete": six runs held, and two got no result.**

| Run | Result | Faults | Requests | Receipts | Effects | Events read |
| --- | --- | --- | --- | --- | --- | --- |
| Five nodes in three sites | No result | 33 | 45,068 | 31,699 | 5,741,402 | 82,586 |
| The same, under holds | Held | 42 | 18,244 | 4,281 | 204,749 | 17,868 |
| Three nodes, with a change of members | No result | 25 | 50,251 | 32,530 | 4,590,681 | 80,759 |
| An upgrade of three from 04dc6709 | Held | none | 126,838 | 109,630 | 2,185,142 | 216,217 |
| An upgrade of five | Held | 24 | 89,688 | 80,096 | 4,222,530 | 170,681 |
| An upgrade of three, under holds | Held | 28 | 22,746 | 3,644 | 155,071 | 10,132 |
| A component that acts late | It was named | none | 11,378 | 5,308 | 3,535,480 | 17,874 |
| One caller through a recovery and a restore | Held | none | | | | |

Here the faults leave out the upgrades' own restarts. Two checkers each found 14 of 14 violations that were planted in the
record with holds. None were planted for the checker of revokes, since that uses a run which got no result.

In both of those runs the leader's clock was set back while other nodes were down or cut off. The log then
[doubted the time](../docs/safety.md#when-the-time-is-in-doubt), and held the grants that came to their ends. The manual
had named only a step of most clocks, and now names this too. The checkers of these runs expect no hold.

| Alarm | What the record shows |
| --- | --- |
| 124 and 13 receipts were missing, and 7 that callers had read were among them | The last search did not ask for holds. The missing ids are exactly the 121 holds and 16 lifts that the stream gave in the case `(clock jump)`. An end or a lift closed each hold. |
| The checker of the stream, lists and erasure crashed on those ids | With those receipts filled in from the stream, it found no violation in either record. That does not test those receipts' own events. |
| One lookup gave a live grant's epoch with no ticket | The grant's end came during that call, and its revoke was accepted within 80 ms. The checker allows no time between the two. |

The checker of revokes reported nothing else, so no effect was late and no accepted revoke was lost. Nothing checked that
each of the log's own holds and lifts was due. Of those whose end was matched, the earliest hold came 0.46 s before it.

As a control, both runs were made again with no wrong clocks, and held. They had 72 faults, 109,207 requests and 15
million effects. The checker of revokes found 13 planted violations and missed none, but had no time for the last. The
checker of what follows a revoke found 14 of 14. The control does not replace the two runs: the next step is to teach
the checkers the log's own holds, and repeat those.

## Not covered
- In the upgrades under faults, feeders, agents and components took the new release only if a fault restarted them
  after the last node's upgrade, so few or none did.
- The stream, lists and reports of erasure from the archive. One try made 13 million revokes and got the same lists after
  a node's disk was emptied, but took no backup, so nothing left the nodes.
- Real purgers, `fenceline signals`, the console, the connectors and the integrations.
- A majority of wrong clocks, wrong clock rates, lost unsynced writes, and the times of a failover.
- A recovery with hosts or with revokes in its gap, and a list that goes on across a rotation of keys.
- From reading: a store that is retired and declared again keeps the time of its first declaration, so it can be overdue
  at once.
