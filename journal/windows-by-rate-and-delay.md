# Windows by rate and delay

## The problem
In three regions, a burst of 40,000 revokes took 836 / 1,498 ms (p50 / p99) at 75cbe4a0, against a limit of about 520. Acceptance alone took 668 / 1,386.
One client kept at most 2,048 revokes unanswered, so the burst was twenty round trips, and the leader's process averaged under two of its four cores. The aim was a p99 of 800.

## Every window on the way
The rate is the log's 100,000 single revokes a second, at about 110 bytes each.

| window | was | binds at | is |
| --- | --- | --- | --- |
| The client's, for revokes | 2,048 | 20 ms | 2,048 to 16,384, and about 4 MiB |
| The client's, for grants and lookups | 512 for both | 170 ms at 3,000 a second | 512 to 4,096 lone ones for each, or four times as many in [groups](joined-grants.md) |
| The client's queue | 60,000 revokes | | the same |
| HTTP/2's, for a stream | 1 MiB | 95 ms between client and node | the same |
| The API's, for a token's revokes | 4,096 | 41 ms | 32,768 in groups, within half of the memory for calls |
| The API's, for a token's grants and lookups | 1,024 | 340 ms at 3,000 a second | 4,096, or 32,768 in groups |
| Forwarding from a follower | no count, and 160 MiB | its timeout of 2 s | the same |

## The design
`Window` starts at the old size. It grows by what was answered, less as the answer's delay nears the quickest recent one plus a slack, and shrinks beyond that. The slack is 80 ms for revokes and 600 for grants.
It grows only while half of it is in use. A 429 narrows it to what the node still holds, and pauses its kind until the node's next answer or its hint. A node of release 0.6.0 so teaches a new client its 4,096, and no header is needed.

`ClientWindowsTest` runs the real lane on a simulated clock, against a log that takes 100,000 a second and answers 70 ms later.

| the slowest, in ms | fixed at 2,048 | growing |
| --- | --- | --- |
| A new client's first burst, for which the log needs 470 | 1,451 | 557 |
| Its second burst | 1,451 | 472 |
| The first, at a node that refuses over 4,096 | 1,451 | 973, with 2,624 refused once |
| 25,000 revokes and 3,000 grants a second for 8 s, 440 ms away | four in five revokes not accepted after 9 s | 1,215 in the first seconds, and then under 470 |
| Not a time: refusals in 5 s, while 30,000 grants wait for a log that takes none | 273,179 | 6,528 |

## Between 60 machines
Each cell is one run of 2,016 hosts, as p50 / p99 in ms. The first version allowed 150 ms of queue, and grew whether or not it was in use.

| | 75cbe4a0 | the first version |
| --- | --- | --- |
| Bursts of 40,000: accepted | 668 / 1,386 | 579 / 2,303 |
| Complete | 836 / 1,498 | 938 / 2,710 |
| The last acceptance of each burst | 1,106 to 1,478 | 786 to 1,669, and once 3,336 |
| 25,000 a second: accepted | 2,665 / 3,790 | 1,465 / 3,223, and under 280 once the backlog had drained |
| Revokes that the client refused unsent; grants that failed | 120,469; 0 | 40,188; 0 |

**The first version was no better for bursts, and it cost an election.** The leader's four cores were full for a second at a time, and its threads for Raft waited three times as long as they ran. In one burst the followers elected another node, which was cold.
Nothing had been refused, and the leader had not resigned, so they had probably heard nothing from it for 250 ms. The narrow window had been resting the leader by accident. At 25,000 a second its machine was 4% idle, so that was about all that it could do.

The present version has been run only together with the leader's new intake and the changes to feeding (e10d37cc), so its own part of these gains is not known.

| | 75cbe4a0 | e10d37cc |
| --- | --- | --- |
| Bursts of 40,000: accepted | 668 / 1,386 | 494 / 1,123 |
| Complete | 836 / 1,498 | 807 / 1,336 |
| The last acceptance of each burst | 1,106 to 1,478 | 726 to 1,158 |
| 25,000 a second: complete | 2,974 / 4,058 | 197 / 369 |
| Revokes that the client refused unsent; grants that failed | 120,469; 0 | 0; 0 |

There was no election. With further changes to the log (d97cc33f), bursts were accepted in 476 / 1,037 and complete in 731 / 1,200. **The aim of 800 ms was missed.** The run of 75cbe4a0 at 25,000 a second had two overloaded machines of hosts, which delayed receipts and not acceptances.
**Release 0.6.0 also carried 25,000 a second** when it was run later on these machines, in 240 / 366 with nothing failed. So that rate is no gain over it: these runs differ as much by the machines' speed at the time as by the build.

## What stands in the way
Most likely the leader's processors do. These are microseconds of CPU for each revoke of a burst of 40,000, once warm. Five nodes, three hosts, the delays and the caller shared six cores, so the times in the last column only rank the ways in.

| way in | the leader | of which its API | the caller's loop | p99, ms |
| --- | --- | --- | --- | --- |
| The Java client's single revokes | 58 to 60 | 6 to 7 | 8 to 9 | 1,515 to 1,664 |
| The same with the client of 0.6.0 | 52 to 68 | 6 to 7 | 9 to 12 | 1,543 to 2,102 |
| Plain HTTPS, four batches of 10,000 | 20 to 24 | about 3 | 1 to 4 | 536 to 814 |
| Plain HTTPS, a request for each, 4,000 open | 235 to 239 | 93 | 55 | 4,395 to 4,445 |

A grouped revoke costs the leader 12 µs to read its row and its key, 9 on the core's loop, 6 to send to followers, 4 in the collector and 3 in the history. At 58 µs, 40,000 take four cores for 580 ms, before the last one's 120 ms of distances.
A batch has one key, which is most of why it costs a third. The client cannot turn single revokes into one, since a caller may repeat any of them by its own key. **So a breach is best sent as batches,** which is what the command does.

The API's profile is flat: a fifth builds receipts, a seventh parses, and an eighth each hands over to the log and announces. Halving all of that would save the leader a twentieth, so I left it. The client's loop is on another machine, and was a third busy.
The pacers that let acceptances pass receipts [at both ends](gathering-revokes.md#acceptances-behind-receipts-again) were not changed, and [are not always enough](#after-an-election). The Go and Python clients speak only to the sidecar, and send no revokes.

## The command
`revoke --file` took 9.7 s for 40,000 rows on those six cores, with 15,000 rows done after 2.8 s. Most of the rest came after the last revoke: it looked for overlapping scopes 100 rows at a time, in 100 round trips. With 480 at a time the run took 5.5 s.
Each batch of 5,000 still takes three round trips in a row, since its record is written before and after it. Overlapping the two writes would save about 0.3 s, and would add a state to resume from, so I left it.

## Wrong guesses
- **That the window was the whole gap.** The leader's average of two cores hid that a burst fills all four, together with the machine's network.
- **That a window may grow whenever answers are prompt.** Steady traffic then took it to its widest, and the next burst came all at once.
- **That a step is enough.** A window that doubled up to the slack and halved beyond it kept 4,160 revokes at a slow log, where 2,300 fill the path. It now eases off on the way.
- **That every 429 is about load.** A grant whose end is being revoked gets one too. With 1,000 of those, a pause for each held other grants up for 1.6 s, or 5.5 s at an older node.
  A call that is refused twice now goes to the back of its queue, and pauses nothing while the node serves others.
- **That any answer times the path.** A malformed revoke is refused before it reaches the log, and would have made a long commit look like a queue for 10 s.

## After an election
A new leader's windows start again: 2,048 revokes as before, but 256 grouped grants in four or five entries, where 512 entries came. Waits for receipts now go before grants, and used to go after them.

In one national run of the first version, the leader's region was lost at the peak. The slowest receipt took 5,193 ms, the slowest acceptance 948, and no grant failed. The targets are 5,500 and 1,000, and release 0.6.0 had taken 5,570 and 832 on other machines, where most grants failed.
For ten seconds the cold leader's receipts still left 0.3 s or more after their seals, and 2.9 s at p99. I did not find whether the history's writer or the API's loop was behind.

**A second run (289e8910) missed the target for acceptance.** Its slowest receipt took 5,260 ms and no grant failed, but acceptances took up to 2,238. The election itself cost 688. The worst came three seconds after the fence wait had ended, and 50,000 receipts had fallen due together.

- The leader refused nothing, and by its own clock no acceptance took over 578 ms. So most of the time passed in the client's queue, or between the two.
- Its receipts left in clumps, 15,000 within 0.2 s and then none for 0.7 s, twice over. Meanwhile the busiest node fell from 2.6 cores to 1.3. That is how a sender behaves whose stream is full.
- So my guess is that acceptances stood behind megabytes of receipts, each of which names the lost hosts. The node paces only by what it has yet to hand to its socket, and the client lets 8 MiB be on their way. While a round trip takes 0.7 s, a window of 2,048 carries 3,000 a second.

I could not tell whether the client's loop or the path was slow, and changed nothing. The next things to try are a window of about 1 MiB for the call stream's replies, or a stream of their own for receipts. Time either against the slowest receipt.
