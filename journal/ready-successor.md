# A ready successor

## The problem

At the peak, acceptance stalled for 0.8 s when the leader's region was lost, for 0.43 s after a pause and for 0.33 s after a kill.
The silence of 250 ms [cannot be shortened](fast-failover.md), so the rest had to go.

## Round trips

The two regions that are left are 45 ms apart, and an election took up to eight round trips between them.

| Step | Before | Now | How |
| --- | --- | --- | --- |
| A voter makes sure that the network has not slowed | 1 to 2 | 0 | It takes answers to questions of up to two round trips ago |
| Pre-vote and vote | 2 | 2 | |
| Confirming the votes | 1 | 0 | The far voter is asked when the near one's vote comes. A lone voter needs no question |
| Finding where a follower's log ends | 1 to 2 | 0 | The election's probes have just said so |
| The first commit | 1 | 1 | |

Turns were also 80 ms apart at any distance, which is less than the first candidate needs, so they now grow by two round trips.

## Cold code

A log of class loads showed what [taking office](fast-failover.md#to-the-complete-receipt) costs. A first term linked about 500
classes, most of them lambdas, which the ahead-of-time cache does not hold under ZGC. They were spread over the election, the
leader, the call stream and JSON.

| Option | Verdict |
| --- | --- |
| Load the classes early | A lambda is linked only by running its call site |
| Have clients send some calls through followers | It reaches only the API, and only with the Java client |
| **Run a throwaway log of two nodes in each follower's JVM** | Chosen. It is also the cache's training run |

By itself, in one run each of three nodes at 100 revokes a second, it cut the time from office to the end of the stall from 122 to
32 ms, and the slowest receipt after a pause from 427 to 344 ms. It takes 2 to 3.5 s at the peak. It waits for 2,000 revokes, so that
it delays no start and no short-lived node pays for it.

At the peak, linking is not enough. With 5,120 revokes in place of 256, the slowest receipt after a pause fell from between 643 and
705 ms to between 524 and 547. That takes 6 s, so only a node with 16 cores does it.

## Figures

These are three runs each on one machine with 32 cores, at 10,000 revokes and 3,000 grants a second, with five nodes, 12 hosts and
400,000 grants. They are shortened forms of `box-lost-site` and `box-leader-loss`. The columns are from two such machines, and *after*
also has a new feed and a cheaper commit. No run lost work or broke a promise. Times are in milliseconds.

| | Before | After | Target |
| --- | --- | --- | --- |
| A lost region: a leader is in office | 672, 655, 692 | 470, 439, 416 | |
| The same: acceptance stalls | 776, 813, 809 | **666**, 575, 576 | 600 |
| The same: the slowest receipt | 6,912; 6,611; 5,447 | **6,694**; 5,385; **6,805** | 5,500 |
| Its hosts work again | 427, 366, 384 | 376, 407, 383 | 3,000 |
| A leader that cannot be dialled is replaced | | 750, 732, 721 | 1,000 |
| One with slow links is replaced | | 1,746; 1,785; 1,789 | normal in 3,000 |
| A kill: the slowest receipt | 483, 565, 702 | 243, 246, 236 | 250 |
| A pause: the slowest receipt | 866, 761, 881 | **538, 524, 547** | 350 |

With slow links, the slowest receipt of the first whole second after the hand-over took 152 ms, and later ones were normal.

- **The stall** has a floor of about 490 ms: the silence, three round trips, a commit and the client's two trips. The run that missed
  had 89 s of processor time stolen. Three runs with the wider window and the short rehearsal gave 565, 677 and 701.
- **After a pause** a leader is in office at 290 ms, and seals within 20 ms as a rule. Revokes that were sent after the pause take up to
  470 ms, since 3,000 of them have queued. The slowest were sent just before it, and ask for their receipts again one by one.
- **A lost region's slowest receipts** are of the revokes from its last 100 ms. Later ones take at most 5.3 s. They come 0.5 to 3 s after
  the other 45,000 have left, and the cause is not proved. In one run between machines, the client had moved over half of their waits to
  followers, most of them to the farthest, because those were ready before the leader was. Waiting briefly for the leader is the next thing
  to try. Sending accepted groups again whole is another.

## The client

- **It refused revokes once 60,000 were open,** and counted those that only waited for receipts. Seven seconds of the peak are more than
  that. This is the likely cause of [5,875 revokes that were never accepted](losing-a-region.md), though that run's records are gone.
- **A window that grew with the distance was a mistake.** At up to eight times 512 calls, the slowest receipt took 12 to 13 s. The narrow
  window had been filling the groups by accident, and a node refuses a client that has twice as many open. The client now fills its
  groups on purpose while receipts are late. At 1.75 times, the slowest took 6.7 to 7.4 s, so the window is fixed again. That costs about
  60 ms on each receipt while the region is away.
- **Waits stood behind revokes** for room in the window, which they do not use. They now have their own queue. That did not cure the tail.

## A busy machine

Five nodes, a host and the drill shared four cores with other work for 150 s, at 4,000 revokes a second. Acceptance took up to 9 s, and
there was no election. A lease was lost for 0.4 s when all of them together had under two cores. Small requests have since been limited by
time too, and that run was not repeated. Nor was it run for ten minutes.

## An upgrade

When the last old node stopped, its successor waited a second for it to count as unreachable, and could hand the lead back to it
meanwhile. A closed connection now counts at once, and a node that has handed over is offered nothing for 0.5 s. In one rolling
upgrade each from 0.4.0, the longest gap in acceptances fell from 1,097 to 128 ms.
