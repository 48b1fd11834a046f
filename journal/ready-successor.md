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

## An upgrade

When the last old node stopped, its successor waited a second for it to count as unreachable, and could hand the lead back to it
meanwhile. A closed connection now counts at once, and a node that has handed over is offered nothing for 0.5 s. In one rolling
upgrade each from 0.4.0, the longest gap in acceptances fell from 1,097 to 128 ms.
