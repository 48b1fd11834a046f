# One time decides

This adds to [measured time](measured-time.md), which dealt with most clocks being wrong. This page is about one being wrong.

## The problem
Testers showed eleven bugs about the time in 0.6.0, and most needed only one wrong clock. A receipt's time is an interval that
covers every clock at the least disagreement, which keeps it true. Other readers each took an edge of it for the moment itself.

| Reader | Its question | It read | It reads now |
| --- | --- | --- | --- |
| Revoking an end | Has this surely passed? | The early edge | `surely` |
| Withholding leases, and holding an end | May this have passed? | The early edge | The latest clock that may be right |
| Extending an end | Has it surely not passed? | The early edge, less the committed doubt | `surely`, from the request's entry |
| Dating a grant or a hold | How late can it have been? | The early edge | `possibly` |
| Confirming a recovered grant | Has its end surely passed? | The late edge | `surely` |
| The start of a gap | What had surely passed? | The early edge | The later of that and `surely` |
| A credential's end | What do most clocks say? | The early edge | `CredentialTime` |
| The status | Is there a doubt? | A time that was not committed while nodes disagreed | One that always is |
| A denial against a revoke | Was the revoke surely later? | The late edge | The early edge, or the next grant's date |
| A retired store against a revoke | Which came first? | Two late edges | Positions |
| A permit against a revoke | May the revoke have been later? | The late edge | [`DecidedTime`](bugs/fast-host-clock-refuses-newer-permit.md), which the history keeps |
| A store's time to erase | Since when is it owed? | The late edge | [The same](bugs/fast-host-clock-puts-erasure-off.md) |

## The rule
- `WallClocks` takes order statistics of the nodes' present readings, with no test of agreement. With all nodes heard, that is the median.
- With nodes away, the heard ones may not outvote a wrong clock. `MajorityClock` then keeps the clocks that are near where its last result
  must be by now. It loses that knowledge only in a reboot, where the last committed time still rules out a clock that is far behind.
- What is left undecided is a doubt. Ends are held by the later time and revoked by the earlier, and the status shows it. So it is if most
  sampled hosts are behind. These doubts are not carried forward, and end when the clocks agree.
- The leader writes its decision into each request's entry, and `RequestTime` gives the ledger a few named questions.
- `LogClock` is unchanged, but is fed the majority's time, so a minority's step no longer reaches it.

## The options
None was built twice, so the reasons below are arguments, except where a model or a planted bug is named. Nothing was timed.

| Option | Why not |
| --- | --- |
| Narrow the receipt's interval | It would mend every reader at once for one wrong host of two, but not for one of one. It would also give up a promise: the interval is true if any one host is right. |
| Let the leader's clock break a tie | `-DLEADER_BREAKS_TIES` in `majority.pml` fails. |
| Let the absent node's last reading vote | It widens by a tenth of its age each way, so a clock that is 50 s off counts again after about eight minutes. A restart loses it too. |
| Let the hosts break a tie | An end must not be early if most nodes are right, and the hosts may share the wrong node's time server. |
| Keep a node's old reading for ends | Each correction of most clocks would be a doubt until a restart. |
| End credentials by the wall clocks alone | A wrong step ahead of all nodes would block every revoke. |
| End credentials by the least time | After each power cut, expired tokens would work for the length of the outage. |
| Keep a high-water mark for credentials | After a step back the time would stand still, and sign-ins would last longer by the step. The measured lower bound moves on. |
| Keep a position in each grant's row | It would order grants and holds exactly, for an estimated six bytes a grant. |
| Have hosts that stayed up measure an outage | It needs each host's boot clock in the link and in the log, and there was no time. Their wall clocks are sampled already, and now show an outage that the nodes' clocks hide. They only hold, so `mended-clocks-hold-valid-grants` and the doubt after nine minutes' standstill stay. |

A grant's date is its request's early edge if that is within 50 ms of the decided time. Otherwise a hold that follows a grant at once
would often seem to be the earlier, and a search would call its effect uncertain.

## What the checks found
`MinorityClockSimulation` has three or five nodes and up to five hosts. Right clocks are up to 40 ms off, and wrong ones from 10 ms to a day. It is judged by
the true time and excuses no early or late end. It composes the clocks as `Timekeeper` does, and does not run that class. It broke my first version twice.

- A restart remembered only the earlier of two clocks that were too close to count as split, and then ruled out the right one.
- A node and the hosts were each under 0.3 s behind, and together put revokes over 0.5 s behind leases.

A third failure was the simulation's own: two readings a millisecond apart could overtake each other. After those, 3,000 seeds passed.

| Planted bug | Seeds of 100 that fail |
| --- | --- |
| `jump-of-one-node-is-not-outvoted` | 70 |
| `jump-of-one-host-puts-ends-off` | 55 |
| `jump-split-stops-by-the-earlier` | 53 |
| `jump-split-revokes-by-the-later` | 42 |
| `jump-absent-nodes-are-wrong` | 36 |

## Wrong guesses
A new tester broke the change three times within half an hour, and found two readers that I had passed over.

- **I thought that a date has one safe side.** The latest date is safe for revoking an older grant, and
  [unsafe for sparing a newer one](bugs/fast-node-clock-lets-denied-grant-work.md). A doubted date is now marked.
- **I swapped one edge for the other** in the loader, which [moved the bug](bugs/slow-host-clock-holds-newer-grant.md) from a fast host to a slow one.
- **I thought that the new doubt replaced the cap** on how far leases lead revokes. [It does not](bugs/trickle-of-ends-stops-all-leases.md) when readings are slow.
- I had read the erasure report's late edges as true bounds, and missed that [two of them were compared](bugs/fast-host-clock-hides-retired-store.md).

So the change has not yet survived a tester with one wrong clock. The history kept only a receipt's interval, and each reader outside the log
had to work round that. It now [keeps the decided time](bugs/fast-host-clock-refuses-newer-permit.md) too.

## What it costs
- Entries have version 9, and an entry of requests is about 30 bytes longer. The leader works out one more time for each.
- A fleet whose hosts are mostly over 0.3 s behind now gets a hold before each revoke at an end, and an alert. Its work used to stop late instead.
- A leader that reboots beside an absent node and a fast clock holds valid grants early, until a node returns or an operator confirms the time.

## Tests that were changed
`WrongClocksTest.aStepBackOnWhichTheNodesNeverAgreeLetsNoGrantOutliveItsEnd` demanded that `time confirm` is refused while the nodes disagree. An operator may now
decide between them, so it demands a refusal for a time that no clock reads. `RecoveryTest.noConfirmationGetsAheadOfAnEndThatWaitedForTheOpening` confirms the time first, since the
end otherwise waits for that. The two tests of ends in `HostClockSamplesTest` keep their assertions, and now judge a log that takes no holds.
