# What a modest caller waits behind

## The problem
With every kind of caller at its limits, a modest caller's p99 should stay within twice its time alone. [Shares](callers-shares.md) keep it from being refused, and nothing said where its time went.

## Method
[A patch](a-modest-caller.patch) runs each of `BusyCallersIT`'s five floods alone, and then all together. The node notes when each of the modest caller's requests reaches its core, when it is answered, and the weight
that was in flight before it. A single revoke in a group weighs about 1, a single grant 11, and a batch of 1,000 weighs 1,010. One node and the callers shared a quiet machine of 32 cores, three times for each build, in turns.
Under the heavy floods a run had only 9 to 63 rounds, so **its p99 is its worst call.**

I first ran it on three cores, and learned nothing. The callers were too starved to reach their limits, and most of the time went before the core or after it. On the quiet machine that is reversed.

## The trace
| Beside all five floods, medians | before | with two batches in flight |
| --- | --- | --- |
| Ahead of it: small requests; batches of revokes | about 2,900; 7,070 | about 2,700; 2,020 |
| In the core's queue of calls, ms | 2 to 5 | |
| In the log: a grant; a revoke | 69 to 80; 69 to 83 | 38 to 50; 39 to 46 |
| In the log: a lookup | 144 to 174 | 77 to 95 |

**It waits in the log, behind what others have in flight.** I had suspected the core's queue and the API's loops as well. Call that wait a *pass*. A grant takes one, and the other three take two.

- A revoke needs its own entry and its seal's.
- A lookup waits for the round of reads that is out, and then for its own. Each round ends only once what was committed before it has been applied. A proof waits for such a round too, to confirm its token.

## The change
The leader let in 25,000 items of batches beside single revokes. Its comment called that two batches, which is true only of the largest. Now it also counts them: while any small request has come in the last second, two are in flight,
so that one commits while the other is applied. The rest wait in the queue where callers take turns. That wait refuses no grant, unlike a wait for room in the log.

| p50 / p99 in ms, in three runs | before | after |
| --- | --- | --- |
| A revoke alone | 3.3 / 9, 3.6 / 9, 2.5 / 8 | 3.7 / 12, 3.9 / 11, 4.2 / 12 |
| **Beside all five floods:** a revoke | 144 / 213, 171 / 249, 161 / 206 | 86 / 134, 84 / 126, 103 / 149 |
| A grant, which takes 2 to 3 alone | 77 / 121, 87 / 140, 80 / 142 | 50 / 80, 44 / 86, 58 / 88 |
| A lookup, 1 to 2 alone | 151 / 245, 181 / 351, 177 / 241 | 84 / 166, 82 / 169, 103 / 208 |
| A proof, 11 to 13 alone | 217 / 331, 244 / 326, 224 / 335 | 98 / 153, 97 / 166, 120 / 203 |
| The floods' calls a second | 26,200; 22,400; 24,600 | 42,300; 44,300; 36,500 |
| **Beside batches of revokes only:** a revoke | 120 / 139, 105 / 191, 101 / 158 | 38 / 53, 46 / 68, 51 / 117 |
| Those batches a second | 136, 122, 136 | 129, 110, 89 |

It about halves the wait, and **costs batches of 1,000 between 5 and 35% of their rate** while they share the log. The revoke alone was slower in all three runs with the change, though no batch is in flight then, and I cannot say why.
By arithmetic, regions 60 ms apart now take 33,000 revokes a second in such batches, and 167,000 in the command's batches of 5,000. That was not run.

## The goal is missed
The p99 is **11 to 12 times** its time alone for a revoke, and 30 times or so for a lookup. Floods of summaries and of batches of lookups each stay within about twice. The other three do not.

| The flood, with either build | ahead | a revoke, p50 / p99 ms |
| --- | --- | --- |
| Single revokes, at 70,000 to 85,000 a second | 1,200 to 1,780 | 37 to 51 / 63 to 81 |
| Single grants | | a p99 of 15 to 60 |

Twice 10 ms leaves each of a revoke's two passes about 5 ms, which is 400 revokes at that rate. So it cannot be met with even one batch of 1,000 in flight, and a batch is applied whole.

| Not built | why |
| --- | --- |
| Queue small requests by caller, with a few hundred in flight | It is the only way to the goal for singles. The window would have to follow the commit's time, since 400 in flight are 6,700 a second between regions, which is below the peak. That is one more control on the main path. |
| One batch in flight | Commit and applying would no longer overlap. By the trace it would save about a fifth of the wait. |
| Several rounds of reads at once | It would halve a lookup's wait, for more heartbeats under load. |
| Slicing a batch between entries | A batch's receipts would not be consecutive. |

`ModestCallerTest` counts what stands ahead of one revoke, with nothing committing meanwhile. It holds batches to two, and is the expected failure of `busy-callers-slow-others` for singles, of which all 4,096 go first.

## Beside it
- **Revokes shared the core's 256 MiB of waiting calls with grants,** so about 100,000 grants shut them out. They now have 64 MiB more. `grantsThatFillTheQueueLeaveRoomForRevokes` tests that.
- **One request can still go through half a million grants.** A lower limit would refuse requests that work today, and slicing needs a ledger that can stop half-way. It stays `heavy-load-costs-leases`.
- **On cold nodes at the peak, grants took 3.7 s and 5,184 failed** in one run's first 10 s. That is not fixed, and the run did not record why they failed. By the code, a token keeps only 64 open grants while 1,500 revokes queue,
  and a cold node's revokes do. So it is probably the intended order, made long by [cold code](bugs/cold-log-falls-behind.md).
