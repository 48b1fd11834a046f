# A cold log on saturated cores stopped accepting

## How it showed
The black box's short run failed in CI. Its judge found no violation, but its doctor had no dated grant to plant a fault in. That run starts its load on a
cluster that is seconds old, while a dozen other JVMs start on the same ten cores. None of the 60 dated grants of the first 6 s was answered within the
recorder's 2 s. They did take effect, and those that I looked at ended on time.

## It is a regression
The run was cut off after its load, and two or three copies ran at once on ten cores each.

| | dated grants that were answered, in each run |
| --- | --- |
| 33add5af | 26 of 60; 24 of 60; 49 of 54; 34 of 55; 21 of 60 |
| 3569d968 | 0 of 60; 4 of 60; 27 of 60; 12 of 51; 0 of 60 |
| With no rehearsal in the plain Java guards | 33 of 57; 0 of 60 |
| With direct appends only while no other entry is open | 0 of 51; 0 of 51; 12 of 54 |
| With no loop ever borrowed | 0 of 25; 0 of 25; 18 of 50 |
| With both of those | 0 of 25; 0 of 51; 14 of 47 |

The earlier code answers lookups in time again after 3 s or less. The new code either does the same or needs 7 s and more.

## The cause
The table's last four rows were wrong guesses, and so was the next one, that the API's loops and their handshakes were the bottleneck. They are its echo.

The leader's own traces named the stage: `intake` grew to 3 to 5 s, while commits and seals stayed near a second. So calls waited in front of the leader's loop. A profile of
eight such seconds had that thread on a core for 17% of the time. Every call passes through it, yet it got the same share as any other thread.

| of the loop's 345 samples | |
| --- | --- |
| Steps: proposing, feeding, sealing | 131 |
| Applying entries and replying | 115 |
| Taking calls in | 17 |

Three things made that a collapse.

1. **Being starved made each revoke dearer.** A step was due 2 ms after the last by the wall clock, so one followed every preemption. Each made its own entry, feed and seal, for the few calls that had been let in.
2. **Every call was served, however old.** Callers give up after 2 s. Once the queue was longer than that, all work was for callers who had gone, and half came back with a handshake. One run had 6,800 unanswered attempts for 2,400 revokes.
3. **The code was cold.** Even after the fix, a third of the samples in the load's first two seconds are in the interpreter. The compiler is as starved as the rest. The cache of classes was in use.

The proof was to renice that one thread from outside, with no other change, which is the second row below. **I did not bisect.** The old code had the same three faults.
Since then the agents' sockets and the appends have moved onto that thread, and my guess is that this took its margin.

## The fix
- **Steps move apart as they slow.** While tasks wait, they get four times as long as the last step took, between 2 and 50 ms. An idle loop still steps at once.
- **A call that has queued for a second is refused with 429,** if 128 more wait behind it. That is half of a follower's patience. Dropping only those whose follower had given up would have served the rest just too late. Serving the newest first would break a caller's order.
- **The loop runs at nice -10,** where the process may. The threads that it starts do not inherit that. The systemd unit allows it, and a default container does not, so the first two must do without it.

These ran on ten cores, of which other work took one to four.

| | dated grants answered, of 60 | attempts to revoke that failed |
| --- | --- | --- |
| cfaf15eb | 0, 0, 0, 0, 0 | 6,811; 1,480; 5,859; 7,480; 7,804 |
| That, with its loop reniced | 50, 24 | 0; 6 |
| The first two changes, with the priority denied | 0, 0 | 289; 217 |
| All three | 44, 11, 60 | 8; 377; 0 |

The first two were not measured apart. They end the collapse: the median revoke was accepted within 1.7 s in every second, where the old code accepted almost none. They do not bring
grants and lookups under 2 s. A call that is over a second old must have the majority confirm its token again before its last reply, which costs another round.

Three tests in `CoreThreadTest` cover the three changes.

## Beside the code from before the regression
Both builds ran at the same moment on the same 32 cores, at a load of 158 to 177, four times.

| | dated grants answered, of 60 | attempts to revoke that failed |
| --- | --- | --- |
| 33add5af | 2, 0, 0, 0 | 5,942; 2,866; 5,091; 5,585 |
| 714b8a44 | 9, 18, 10, 19 | 735; 138; 543; 1,595 |

So the old code collapses too, when it is starved enough.

## The whole check
It passed ten runs in a row, on ten cores that builds and other tests shared, at loads of 72 to 186. They answered 8, 11, 7, 19, 3, 60, 34, 53, 23 and 59 dated grants. In the first five, my own builds were on those cores, and
revokes still took 0.5 to 1.6 s in the tenth second. Three more runs on later commits passed too, one of them with the priority denied.

**It still needs cores.** Two runs on other branches failed at a load of about 150, with no unsafe outcome and too little for the judge to observe. I read one's logs. Calls waited under 1.5 s for the leader, and it went on accepting, yet 4,282 attempts
timed out. So the time went before the log, in the API's loops or in the recorder, and I do not know which. The API still shakes hands with callers who have hung up, and reads their requests. That is the next thing to try.

## Not built
- **A warm-up before the node listens** would add seconds to every start, on the same starved cores.
- **Training the cache on HTTP/1.1.** Loading classes was 9% of the API's first two seconds.
- **Priority for the compiler.** The JVM's option raises the optimising compiler too, which is what [starved a node before](../starved-nodes.md).
- **A floor for answered dated grants.** Runs that were starved hard had 3 of 60, which is no wide margin.

## The test
My first mend added dated grants after the load. A checker, a model, rejected that: it changed a failed test's workload, could leave ends under load untested, and
loosened the promise `recovers`. It was taken back, so the plan, the recorder and the judge are as they were.

The fault of the test was the doctor's. The judge also judges a dated grant whose caller got no answer, but the doctor could plant only in an answered one. It now plants the
same five faults in any grant that was revoked at its end. On the record that failed in CI it catches them all.
A second checker, also a model, read this mend. One case could have been caught by another rule than its own, and now picks only a grant whose end
was not moved. It also noted that a run with no answered dated grant now passes the rules on second requests and late work with nothing to judge.

## The check, before the fix
After that mend it ran ten times, two at once on ten cores each, and **two runs failed.** In one, nothing was accepted for 8.1 s from the third second on. The judge found no
violation, but the doctor lacked a listing and a token's use to plant in, and missed `fleet_that_stays_stalled`. In the other, the judge said that a token which is withdrawn in
the sixth second had never worked. Both fit this slowness, though I traced neither further. So the check does still notice it, and it was left as it is.

An eleventh run failed too, with no acceptance for 7.6 s, and only by missing `fleet_that_stays_stalled`. That miss was the doctor's own fault. The case took away the
effects after the load, but not those of a sweep, which the slow start had put off until the 14th second. It now takes both, and is caught on both records. Nobody else has
checked that change, and the whole job has not run since.

A doctor that finds nothing to plant a fault in now says what the record lacks. It still fails.

## Revokes and the backlog
A review found that a stale revoke was turned away for a backlog of grants. Now only other urgent calls count as its backlog, which `aBacklogOfGrantsTurnsNoRevokeAway` tests.
Revokes also shared the queue's limit of bytes with grants, so about 100,000 waiting calls refused them too. They now have 64 MiB more.
