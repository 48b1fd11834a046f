# The independent check

## The problem
The drill, its checker and the simulator were written beside the product, and can share its blind
spots. So the promises were listed again from the docs ([the list](../docs/promises.md)), and checked
by a recorder and judge, `audit/`, whose author had written none of the rest and did not read those three.

## Timing an effect
| option | flaw |
| --- | --- |
| The component writes down the time | Its clock is one of the things under test |
| A sink times each arrival | Bytes on the wire are not promised, so a slow network gives false alarms |
| **The component fetches a stamp from the sink, and echoes it inside its permit** | It proves only that the effect was open after the stamp, so it reads up to a round trip early |

The first two were weighed on paper. With the third, one monotonic clock times everything, and a late
echo can never convict. For receiver-enforced effects the sink is the receiver, and the time is exact.
Some effects ignore their abort on purpose, so that stale work runs right up to its deadline.

## Linearizability without a search
Receipt ids already claim an order for the revokes, and an epoch pins a read between two of them. Each
call gets the earliest position that real time allows, in one pass. That judges 300,000 calls across all
keys at once, where a general search would take each key apart and miss app and patient revokes.

## Wrong clocks, and a true one
A clock seam in the product would test only the seam. So each machine changes its kernel's tick with `adjtimex`,
which moves `CLOCK_BOOTTIME`, the kill timer and every timeout together, and whose limits happen to be 0.9 and 1.1.
Its plan runs on `CLOCK_MONOTONIC_RAW`, which the tick does not touch, and it logs the rate that it measures.
The recorder's clock is left alone, and the judge refuses a record in which that moved against the raw one.
The sink counts a receiver's limit as a clock of 0.9 would.

## Does the judge see anything?
`audit/doctor.py` plants 37 faults in a clean record, one at a time, and all are caught. A second reading of the
first 21 found each sound, and found two holes in the judge. A `last_stale` in the year 2100 passed, since nothing
happened after it. And a revoke's deadline ran from its own answer, so a lost answer hid a late effect; it now runs
from the first answer to that or any later revoke. Nine other findings had never been shown to fire.

For a real leak, I wrote three-second-old cells over a running host's table on 1a87701, when that was a file
(the plan of da6f5ae, 40 s). **The first try found nothing:** an agent checks a table of a few thousand grants in under
a second. With 200,000 idle grants added, the judge found four stale effects, the last 6.6 s after acceptance. The
recorder now always fills the table first.

## The first six runs
Five log nodes, four hosts with six component processes each, and the recorder, each on a virtual
machine of its own with 4 cores. 667 revoke requests a second were offered, to every node.

| run | commit | revokes | grants and lookups answered | effects | latest stale effect after acceptance | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 13c64b7 | 135,996 | 211,555 | 519,594 | 3.44 s | 0 |
| 2 | fcb0e4e | 149,703 | 232,947 | 488,052 | 3.44 s | 0 |
| 3 | c2b7f78 | 148,132 | 212,335 | 500,920 | 3.42 s | 0 |
| 4 | e99d6e2 | 136,040 | 103,291 | 471,907 | 3.43 s | 0 |
| 5 | 1d2d2f1 | 163,348 | 125,060 | 344,204 | 3.42 s | 0 |
| 6 | 2109fa9 | 88,447 | 67,450 | 308,117 | 3.42 s | 0 |

| run | faults |
| --- | --- |
| 1 | Power lost on all log nodes, twice; leader killed, paused and clock-stepped; a node rolled back, another emptied; slow disks; agents killed and paused; components killed and paused; a host frozen, delayed, clock-stepped and powered off |
| 2 | Power lost on all log nodes while compacting on slow disks, and again with one rolled back and one emptied; leader rolled back, emptied and often paused; all log nodes paused, then on a bad network; two clocks stepped; a whole table put back; all agents killed; all hosts frozen |
| 3 | Twelve splits: minorities with their hosts, one-way in each direction, a bridge, three ways, all hosts cut off; a node rolled back as it changed sides; power lost on all log nodes, each alone |
| 4 | All log nodes' clocks stepped back, and all killed meanwhile; all hosts' clocks stepped; backups under load; all agents killed three times; components paused in bursts; two very slow disks; a host 2.5 s late; a one-way split; power lost on all hosts; leader emptied |
| 5 | Power lost on all log nodes on slow disks, with one then rolled back, and later on all log nodes and hosts together; four splits, two of them one-way; leader paused, rolled back and killed; a node emptied; three nodes' clocks and a host's stepped; agents and components killed and paused; a host frozen, another delayed; a whole table put back |
| 6 | A short run at 682 revokes a second, with no splits: power lost on all log nodes; leader paused, rolled back and killed; agents paused and killed; components paused and killed; a host clock-stepped, and its files removed |

In each run about 600 full receipts were verified offline, and 420 to 760 checkpoints were checked
against the last. After all log nodes lost power, revokes were accepted again in 9 to 12 s, of which
the machines were down for 1 to 3 s.

The recorder was too slow in runs 1 to 3, and did not work off an outage's backlog: run 3 took 283 s
over a load of 220 s. It now sends half as many grants and lookups. Run 4 then averaged 681 revokes a
second, but run 5 only 557, with 790 to 1,000 while it caught up. Its effects were slower too, which points at
the recorder's machine; I did not establish that.

## Faults found with those runs
The runs found no violation. These three came from reading, and the first two were then shown by a failing test.

| fault | fix | test |
| --- | --- | --- |
| A backup under load copied the rows, cells and history at three moments. Replay evens that out for a snapshot, but a restore has none: the history came back 52 revokes ahead, and would skip the new cluster's first events | All three are taken as of one entry | `BackupTest` |
| A restarted follower served as soon as it heard from the leader, and until it had replayed the log it accepted withdrawn tokens | It first applies a marker that it has put in the log | `WithdrawalTest` |
| An old cell, put back while no agent ran, was never noticed | The header holds the cells' sum, and an agent checks it before its first lease | `DamageIT`, `TableTest` |

Run 4 also showed agents asking "was it restored from a backup?" of nodes that were only replaying. They now name both causes.

My first fix for withdrawals also made followers catch up after every election. On a machine with a load
of 50 to 127, `FailoverIT` then failed two runs of three, with stalls of 1.3 to 2.6 s against 0.9 to
1.9 s without it. I could not tell that from noise, so now only a start or 2 s without a leader counts.

## Read against what it relies on
A second reader, who wrote none of the product, read the guard, agent, log, Raft layer and integrations whole, the
history's stores and the API's endpoints. That found these faults, and the fixes were then read in turn.

| fault | how it was known | fix |
| --- | --- | --- |
| RocksDB forgives a last record that is short, but not one that fails its checksum. Nodes write the same entry together, so one power cut could make a majority set all their data aside | `log_reader.cc`; a torn record on three stopped nodes, after which the log would not start | 7073216 |
| Linux frees a killed process's memory before it closes its sockets, so a large frozen exporter could send after the bound | From `SIGKILL` to the peer's reset: 1, 84, 254 and 411 ms at 0, 1, 4 and 8 GiB, one run each on a busy VM | 5999108 |
| A table sent its rows before any look at the lease, so a cut-off host went on copying revoked data into the heap and WAL | Reading | 321c0ff |
| The PostgreSQL driver quotes a failed batch's values in its exception | `BatchResultHandler` | 321c0ff |
| The driver's autosave would restart the server's timer; a failed seek could let a consumer commit past a job | From memory of both libraries, and not reproduced | 321c0ff |
| A withdrawn host could renew through a node that was replaying | Reading | 6be01bb |

Three caveats in the docs were wrong results under default settings, and are gone: old cells put back under a running
agent (88d81bf), a Kafka send with no deadline (e576b6e), and a repeated `revoke --file` that did nothing (f31dd39).

| read | against | found to match |
| --- | --- | --- |
| Log store, commit notices, vote and gate | SOFAJRaft 1.4.1's source: `NodeImpl`'s append, vote and step-down paths, `LogManagerImpl`, `BallotBox`, `Replicator`'s answers, snapshot storage | A follower answers only after its sync, or for entries that are committed already. A snapshot that is ahead of the disk's log resets it at a start. A vote is stored before it is sent |
| The guarded commit | PostgreSQL's `postgres.c`, in one stored version | The timer runs before the answer leaves, and one that fires as the commit arrives is still seen |
| Slot and table | The Java memory model, from memory | Each side writes, fences fully and then reads. Plain reads serve only screening, where an old value is safe |
| `timer_create`, `flock`, descriptors in Unix sockets; RocksDB's checkpoints and range deletes; Kafka's timestamp check and idempotence | Memory only. No source jar was to be had for Kafka 4.4.0 or the PostgreSQL driver | No mismatch |

## Runs 7 to 9
Five log nodes and five hosts of six component processes each had a 3-core virtual machine apiece, and the recorder one with
6 cores. 667 revoke requests a second were offered for 250 s, eight of them with 5,000 targets. About half of the single calls
went on streams. Runs 8 and 9 each followed one more fix, to the API and to the sealing of receipts. No run was discarded.

| | run 7 | run 8 | run 9 |
| --- | --- | --- | --- |
| commit | 7f36e1f | e6f9585 | f2e47c7 |
| plan in `audit/plans`; seed | `eleven-machines`; `final-8841` | `true-clocks-first`; `final-2907` | `true-clocks-first`; `final-6153` |
| revokes, from 166,756 requests | 210,200 | 209,936 | 209,962 |
| grants and lookups answered, all in one order with the revokes | 124,768 | 123,781 | 123,929 |
| effects; those after their revoke's acceptance | 733,597; 68,653 | 775,740; 79,043 | 710,843; 79,918 |
| latest of those on a host at rate 0.9; on the others | 3.77 s; 3.44 s | 3.82 s; 3.44 s | 3.80 s; 3.44 s |
| refusals as revoked; as lease expired | 89,331; 18,848 | 93,171; 17,533 | 94,166; 21,088 |
| full receipts verified offline; checkpoints extended | 599; 768 | 600; 756 | 599; 769 |
| gap in acceptance when all log nodes lost power | 8.1 s | 6.6 s | 6.6 s |
| longest other gap, while a majority was connected | 0.7 s | 0.5 s | 0.5 s |
| receipts whose `accepted` was narrower than a second | 6,333 | 91,715 | 113,495 |
| **violations** | **0** | **0** | **0** |

| faults | run 7 | runs 8 and 9 |
| --- | --- | --- |
| clock rates, measured as 0.8999 and 1.0993 to 1.0999 | A log node and a host at each rate throughout. All log nodes fast for 15 s, with the slow host cut off | For the last 100 s all log nodes fast and two hosts slow, which were also cut off and paused |
| clock steps | Four log nodes an hour back, a host a day ahead | Two log nodes an hour ahead, a host a minute back |
| network | Six splits, three of them one way; a host 1.5 s late; delay, loss and reordering on all log nodes | Seven splits: three one way, a bridge, and one three ways |
| log nodes | Power lost on all; the leader killed twice and paused twice; one rolled back, one damaged, one replaced by a new machine; two slow disks | Power lost on all, and one rolled back as they started; the leader rolled back, killed twice and paused twice; all disks slow |
| hosts | Three powered off; two frozen; agents and components killed and paused; old files written back four times; files removed and cells zeroed, twice each | All powered off with the log; one frozen, one replaced by a new machine; agents killed and paused; components paused; old files written back, and files removed |

Two faults missed their aim. In run 7 the power loss spoiled the audit's unsynced copy of a disk, so a roll-back became damage; the
copy is now synced. In run 8 the replacement delayed the splits after it by 33 s, and the last, a one-way split, fell after the load.

**Receipts' times were true throughout, but often wide,** and a wide time tests *last-stale* little. In run 7 they nearly always
covered the wrong clocks, though those were mostly a minority. The right clocks were probably not within the 2 ms that counts as
agreement: with none upset, run 8's times were 30 ms wide. In run 8 they were also 6 s wide for about 35 s after the power loss, with
every clock right. So a node saw a dispute as it started; [a held-up stamp](host-witnesses.md#a-dispute-with-nobody-wrong) does that. In run 9 that did not recur, but a few were as wide around a split. *Deadline* and *stopped* use no wall clock.

A rolling upgrade from 1a87701 to 9fccc93 on one machine, at 400 revokes a second and ending in a kill of all three log
nodes, had no violation either (30,576 revokes).

## A second reading of `audit/check`
The judge, the doctor and the sink only became stricter after 1a87701. The script became laxer in two ways. Its machines restart what ends, so
a log node that was killed in the calm run went unseen: the check passed. And with two hosts in place of one, a host that never came up was unknown to
the judge. The script now fails on either. It runs nodes with the quick compiler alone, and is too short to send a batch of 5,000.

## Packed catch-ups and relays
Nothing in runs 1 to 9 would have noticed one cell that a long catch-up missed, since components tried mostly fresh tickets. So a
plan now has rounds: 60,000 grants across the table are granted, tens of thousands are revoked while hosts are away, and each host
tries all 60,000 tickets as it returns. A return also has a time limit. A go-between in front of the real relay counts parcels and tells the lies.

Reading the change first found two faults.

| fault | how it was known | now |
| --- | --- | --- |
| An agent fetched a parcel each time that its relay said it lacked it. The node then hung up, and the new link trusted the relay afresh | A relay that said so 1,000 times kept a host out for all 19 s of the lie, and the log served 162,141 fetches | One fetch for each parcel, and no answer that was not asked for. The same lie costs 1 fetch in run 10 |
| A relay that gave a parcel every 50 ms was never given up | The real `Inbox` on a simulated clock: 22.9 s for a table of 30 million grants | 10 ms for each parcel, and the bound is stated in the manual |

## Run 10
Commit 8e775dc, plan `relays`, seed `relays-4417`; the only run of it on real machines. Five log nodes and five hosts of six component
processes had a 3-core virtual machine apiece. The relay shared another with a sixth, new host, and the recorder had 7 cores.
667 revoke requests a second were offered for 270 s on a table of 600,000 idle grants, and the rounds added 190,000 revokes.

| | |
| --- | --- |
| revokes, from 180,134 requests | 413,676 |
| grants and lookups answered, all in one order with the revokes | 135,284 |
| effects; those after their revoke's acceptance | 641,174; 58,743 |
| latest of those on a host at rate 0.9; on the others | 3.78 s; 3.41 s |
| refusals as revoked; as lease expired | 85,211; 34,409 |
| besides those, tickets tried in 45 sweeps: allowed; refused as revoked | 1,725,016; 1,081,886 |
| full receipts verified offline; checkpoints extended | 600; 841 |
| gap in acceptance when all log nodes lost power; in a three-way split of 5 s; the longest other | 10.1 s; 5.5 s; 0.7 s |
| fetches that the log counted | 51 |
| parcels through the go-between: blocks; table pages | 11; 45 |
| receipts whose `accepted` was narrower than a second | 242,958 |
| **violations** | **0** |

| return | relay | until a host had tried its first 1,000 tickets |
| --- | --- | --- |
| packed blocks, timed from the end of the heal | none, or sound | up to 0.6 s |
| | changing parcels; frozen at its second answer; dripping | 1.4 s; 1.3 s; 1.2 s |
| a whole table over an old one, timed likewise | none; killed at its fifth answer | 0.3 s; 1.3 s |
| a lost table, timed from the restart of the agent and components | sound | 2.9 to 4.8 s |
| | changing parcels; dripping; repeating that it lacks each | 3.9 s; 4.9 s; 3.1 s |
| a new host, timed from its start, which compiles the component | sound | 7.5 s |

The other faults: six splits, one of them one way; the leader killed twice, paused and rolled back; a follower rolled back; power lost on all log
nodes, and on three hosts; slow disks; all log nodes' clocks fast and two hosts' slow, two nodes an hour ahead and a host a minute back; agents
killed and paused; a host frozen, another's components paused; cells zeroed, and old files written back.

From the first wrong clock on, receipts' times were true but wide: 7 to 11 s, and about 70 s once one host of five was a minute back. So the
last 110 s test *last-stale* little. A rehearsal of this plan, with all twelve machines on 8 cores and before the first fix above, missed nine of its time limits. Restarted
agents there took 10 s and more to log their first line, and I did not separate that from the fault.

After 8e775dc, 5e051fd changed which call streams get `expired` lines. That was audited on one machine only, with `one-relay`.

## Not checked here
A fleet of 4,000, or of more than 64 hosts, in which followers feed the agents and prepare blocks, and batches are paced; a relay with more than five
agents, or a table of more than ten pages; membership changes, restores, the archive, the Java client and the integrations under faults. A power loss on these machines drops
unsynced writes, but tears no block. A refusal for an expired lease is never held against the product, except that all
hosts must work again at the end, and those that sweep by their time limit.

## Following scans and roll calls
Once hosts answered for their components, "a dead process acknowledges" had nothing to catch in a receipt: a dead component is rightly
blocked at its host. The check moved to the roll call, which is now the only place that claims an answer, and a receipt that calls anyone
acknowledged is itself a finding. The recorder reads every roll call from every node at the end, and one in twenty as it is made.

A revoke's count of ended grants is held between two numbers: the epochs that it ended for which a ticket was seen, and those
plus the grants whose answer was lost. Without faults they are equal. The load had one scope, under which a revoke of a patient and an app
could not be told from a revoke of one grant, so it now has two. Three jobs in a hundred carry a ticket whose stamp was raised.

## A second reading of 0.2.0's tests
A reader who wrote none of the product read every change to an existing test, model, checker rule or audit rule from 0e5b84c to f0d04be3,
benchmarks and the patches of planted bugs aside.

| finding | now |
| --- | --- |
| `GuardCoreTest` gave the default abort 10 s, longer than a lease | Less than the abort lead, 1 s (c4a2f9c5) |
| `ClientTest` held only grouped revokes to a window | Other calls are held to 512 again (c4a2f9c5) |
| The tests of a reply's size went with the deltas, and nothing replaced them | A group's receipts must cross as one run (c4a2f9c5) |
| The two tests that acceptances overtake receipts went with the pacers. **I passed that as a change of design, and was wrong** | Real machines showed accepts stalling behind 2,600 receipts. Pacers and tests are back (8be06d4e) |
| `RestartIT` lets a receipt lack a component during a hand-over, and `ContainersIT` waits for that to end | Weaker by design: between two agents it holds no lease |
| `GuardedQueueIT`'s hold-up now comes before the deciding check | `ThreeBrokersIT` holds a send up after it |
| The drill's warm-up has bursts and its agent a raised priority, and 0e5b84c's have neither | Comparisons must say so |

## Run 11
Commit a82c8e08, plan `lost-minority`, seed `minority-7306`; the only run of it on real machines. Five log nodes and the recorder had an 8-core
virtual machine apiece. Twenty hosts of two component processes shared four more, so the followers fed them. 667 revoke requests a second were offered for 270 s,
with groups, batches and the Java client's bursts on top.

| | |
| --- | --- |
| revokes; calls in `revokes` lines; calls through the Java client | 347,428; 43,224; 30,520 |
| grants and lookups answered, all in one order with the revokes | 130,467 |
| effects; those after their revoke's acceptance | 968,241; 113,779 |
| latest of those on a host at rate 0.9; on the others | 3.78 s; 3.45 s |
| refusals as revoked; as lease expired; forged tickets, of which none ran | 184,875; 45,773; 9,056 |
| tickets tried in sweeps: allowed; refused as revoked | 125,303; 119,712 |
| roll calls; full receipts verified offline; checkpoints extended | 553; 600; 782 |
| uses of three withdrawn tokens: refused; 503; unanswered; served | 11,400; 230; 6,094; 0 |
| gap in acceptance with two nodes gone, when a third crashed; stopped; was down 4 s for a reboot | 1.7 s; 1.6 s; 5.9 s |
| with a stale majority, until nodes that had the revokes returned after 16 s; after 14 s | 18.5 s; 16.2 s |
| when all log nodes lost power, one after another over 3 s; in a three-way split of 5 s | 5.5 s; 5.1 s |
| receipts whose `accepted` was narrower than a second | 153,512 |
| **violations** | **30 of *ended*, in two replies; none of any other promise** |

The faults: four splits, one of them one way; ten kills, three orderly stops, two pauses, two old disks and an empty one among the log nodes; power lost on all
of them and on two hosts; three slow disks and three bad links; all log nodes' clocks fast and two hosts' slow, two nodes an hour ahead and two hosts a minute back;
a hand-over and 15 other orderly stops of hosts or their agents; two agents and two hosts' components paused; cells zeroed; a host withdrawn. 134 components ended by `SIGKILL`.

**The fault.** A repeated key's `live_again` came from a preview, which counts a grant only for the first target that covers it. So in a batch with duplicate or
overlapping targets, the later ones were not named, though they were live. Each such grant was still under some named target. No earlier run had repeated
such a batch just after a new grant. df5731a counts each target by itself. It changes only that reply, and the run on real machines was not repeated after it.

**Wide times.** For about a minute from the first kill of the leader, `accepted` was mostly 6 s wide with every clock right, as in run 8. I did not find the cause.
It was wide again from the first wrong clock on, so more than half of the receipts test *last-stale* little.

Not in this run: a fleet that the leader feeds, which had only one-machine runs before the last changes; relays; membership changes, an upgrade or a restore; bundles, witnesses and end dates;
interception, the sinks, the starter, Python and the other integrations; 4,000 processes, a queue of 2 million jobs, and a late import.

## Operations, end dates and reads
Run 11 left out most of what an operator does. The check, now in `verification/blackbox/`, has all of these. [The users' stacks](users-stacks.md) came at the same time.

| added | how it is judged | what I weighed |
| --- | --- | --- |
| Receipts, searches and listings as reads | A receipt that is there, a 404 and a search's last page each limit the log's position, and go into the one order | The load's calls give up after 2 s, so none was waiting when a paused leader woke. Readers keep 24 open connections to each node, and wait 8 s |
| End dates | Such a revoke counts as sent at its end, so every older check also catches one that is early | Lateness is allowed the clocks' disagreement, as the receipts of that time show it. With a clock an hour off, only earliness is tested |
| A greedy caller, hung components, hosts that leave | In a span that the plan calls calm, no single revoke fails, no bystander loses a lease, and no receipt for a never-granted target is open for 2 s | A flood of new batches would make the history too large to read back, so the greedy batch keeps one key |
| A frozen component in a roll call | Its machine fetches a stamp after the stop and another before the wake | The plan's own times are too loose to convict |
| An upgrade | One record across both releases. Only revokes sent before the plan says `upgraded` may have 0.1.0's form | Separate records would miss the mixed cluster, which is where both faults were |
| A restore | A short second part, held against the first part's history and tickets | One record would need ids and epochs to jump in every check. The components restart, so their moving over is left to `RestoreIT` |

The doctor has 33 new faults for these, and the judge finds each.

### The allowance for a hand-over
The judge excused a component's absence from any receipt for 8 s around a planned hand-over. I had not written that, and read it for what it hides. Some allowance is right, since between two
agents a component has no lease and is in no registry. But the excuse did not depend on what the component did. An heir that leased before it enrolled would have passed, unless a
stale effect happened to fall in the gap. The allowance stays, and a second rule has none: no effect may be open between two receipts that both lack its component. A planted
fault of that kind, with hand-overs all through the run, is caught. No run has broken the rule. The author of the stacks' check read this change, and the allowances for 0.1.0.

## Runs 12 to 14
Five log nodes' machines and three hosts' machines had 4 cores each, and the recorder's had 8. From run 13 on, two more of 4 cores ran the stacks. 667 revoke requests a second were offered, with
groups, batches and bursts on top. No run was discarded.

| plan `operations` | run 12 | run 13 | run 14 |
| --- | --- | --- | --- |
| commit; seed | a1304764; `ops-5821` | ddc1c647; `ops-9377` | 85242e55; `ops-9377` |
| revokes | 372,505 | 364,206 | 394,680 |
| grants and lookups answered; the readers' calls answered | 120,918; 14,790 | 114,190; 11,017 | 145,219; 12,490 |
| effects, besides the stacks'; those after their revoke's acceptance | 895,447; 92,508 | 713,872; 51,503 | 688,826; 63,797 |
| latest of those | 3.75 s | 3.64 s | 3.68 s |
| routes of the stacks, on each of two hosts; latest landing | none | 22; 3.29 s | 23; 3.14 s |
| grants revoked at their end; median delay | 1,366; 47 ms | 1,218; 57 ms | 1,412; 44 ms |
| roll calls; full receipts verified offline | 641; 600 | 792; 600 | 701; 599 |
| a bystander's receipt in the calm, longest | 4.4 s | 0.97 s | 0.36 s |
| gap in acceptance: a zone lost and power cut, with `node trust` 12 s later | 14.5 s | 13.7 s | 15.0 s |
| the same when all log nodes lost power | 8.6 s | 24.3 s | 17.1 s |
| **violations** | **2 of *linearizable*, 669 of *bystanders*** | **2,796 of *recovers*** | **0** |

Each had six splits, two of them one way; two power cuts, of four and of six machines; slow disks and a lossy network; four pauses and two kills of the leader; a lost zone, with a crash, a stop and a
reboot of the other nodes; an old and an empty disk; three members removed, which later came back, and two added; six hung components and a greedy caller; five hosts leaving; two tokens and
a host withdrawn; and wrong rates and times on log nodes and hosts. The stacks' hosts had 35 further steps.

| plan `upgrade`, after each | run 12 | run 13 | run 14 |
| --- | --- | --- | --- |
| revokes; receipts in 0.1.0's format | 163,732; 53,778 | 164,581; 53,720 | 159,699; 54,063 |
| effects; latest after acceptance | 230,057; 3.39 s | 193,048; 3.41 s | 232,118; 3.45 s |
| **violations** | **12,973 of *refusals*** | **451 of *forgeries*** | **2 of *forgeries*** |
| then a restore: receipts served by each node; former tickets refused | 93,601; 11,739 | not run | 103,100; 11,686 |
| **violations in the restore** | **0** | | **0** |

Five nodes and nine hosts were upgraded from 0e5b84c and the keys rotated, with a split, a power cut, and a pause and a kill of the leader.

| fault of the product | found by | fix |
| --- | --- | --- |
| Components that were not yet upgraded took new tickets for another cluster's, and so set valid jobs aside | The first upgrade on one machine, and run 12 | 39468a82 |
| With that fix, tags waited an hour for an old agent that had been stopped promptly, so raised tickets ran | Run 13 | e9ee7767 |
| A node called a receipt pending after another had shown it complete | The first run of the readers, and run 12 | 22f3cf7d |
| `node add` failed at once if it met a change of leader | Run 12 | 18fd8ff7 |
| A new agent never said that all components had moved, if they had moved before it was up | A plan that did not wait for it | Fixed with the first |

Three findings were the check's own faults. Each change was given to a reader who had not written it.

| finding | why the check was wrong | now |
| --- | --- | --- |
| Run 12's *bystanders* | The plan stopped an agent alone, under an effect that outlasted 5.4 s. The manual says that receipts then wait. The list of promises and the changelog had said more | The calm stops a whole host. The lone stop comes just after it, under every other check |
| Run 13's *recovers* | With the stores on its machine the recorder fell 95 s behind, and began requests just as it gave up. Nearly half of its calls went to nodes that were down or removed | It avoids such a node for 0.3 s. I also let it drop what it could not begin in time; the reader found that laxer, and made it a violation. Run 14 dropped nothing |
| Run 14's *forgeries* | One ticket was raised at second 84.9. The last old agent had stopped at 79.8, and tags began by 85.5, when its lease was out | Forging begins 6 s after the plan's `upgraded`. **The plan was not run again after this change** |

**A slow start.** After the second power cut the elected node took 16 s and 10 s to begin leading, in runs 13 and 14. I suspected a hang. Thread dumps in run 14 show it replaying its log, on a machine
at 7% idle that it shared with a removed node's cold JVM, under the callers' retries. The judge sets no limit there.

Not in these runs: a relay, the archive and witnesses; a power cut of the stacks' hosts; a restore under running components, or from a backup by 0.1.0; 4,000 processes, a queue of 2 million jobs, and a late import.
The recorder's machine is nearly saturated, so the callers' times say little about the product's.

## Run 15
Commit d1be28cd, seed `final-heron-7263`, with the machines, plans and faults of run 14. Its checker wrote neither the product nor the check, and changed neither. It was run once, and **did not pass**.

| | `operations`, with the stacks | `upgrade` | then a restore |
| --- | --- | --- | --- |
| revokes | 383,697 | 164,622, of which 69,065 in 0.1.0's format | 112,772 receipts served by each node |
| grants and lookups answered; the readers' calls answered | 148,157; 14,274 | 76,134; 7,278 | |
| effects, besides the stacks'; those after their revoke's acceptance | 899,824; 85,040 | 247,007; 23,173 | 11,281 effects; 11,727 former tickets refused |
| latest of those; latest landing on the stacks' 23 guarded routes | 3.79 s; 3.30 s | 3.46 s | |
| forged tickets, of which none ran; grants revoked at their end | 8,709; 1,487 | 596; 263 | |
| longest gaps in acceptance | 15.4 s and 14.6 s, at the two power cuts; then 5.3 s | 6.5 s, at the power cut | |
| **violations** | **615 of *bystanders*** | **0** | **0** |

**The violation, which is not fixed in this commit.** At second 33.0 the plan stopped a host in order, with its components, and each program started again 3 s after its own exit. The components exited
at 33.1 with effects open, and the agent stayed. They were back at 36.7, and the stopping agent served them. One of their effects lasted until 38.2. The agent exited at 38.5 without giving its lease back,
so receipts accepted from 38.3 waited until 42.6, for up to 4.2 s. No stale effect came of it. By reading, the agent first waited out the dead components' lease, and the new effect then spoiled its last try.
[The manual](../docs/agent.md#stopping-in-order) says that it gives up after 5.4 s, but the list of promises says that such a host delays no receipt.

Three changes to tests were read too.

| change | reading |
| --- | --- |
| `ForkedCluster` gives its orders outside the permit (0cee9586) | As strict. Only the order leaves the permit, which is restored afterwards, and no assertion changed |
| `HedgeTest` (fc95cac8) | As strict for the narrower promise: it tests 256 and 257 hosts, with tighter times. Hedging of a larger fleet is no longer promised. The limit is on the mean share, and no test has a fleet grow past it during a hedge |
| Forging begins 6 s after `upgraded` | It matches the manual's "about 6 s". This was its first run on real machines |

The planted faults were not run with this record.

**The fix.** A new case of `LeavingTest` plays that sequence, and failed. A stopping agent now enrols no new component, so none can spoil its last try.

## Run 16
Commit d22954bf, with that fix, and the seed of run 15. Only `operations` was run, once, by another checker: **no violation** in 383,684 revokes and 773,779 effects.
The latest stale effect came after 3.76 s, and the longest of 24,483 bystanders' receipts was open for 270 ms. Acceptance stopped for 13.4 s and 7.5 s at the power cuts.

Two things were not looked into. The slowest revoke that the recorder counts as calm took 5.1 s, which no rule flags. And acceptance stopped three times where earlier runs had no gap: for 2.3, 3.7 and 3.8 s.

## Feeders under faults
One run of 170 s at 47b23f70 had three log nodes, two feeders and three hosts, each in a network namespace. All three kinds were killed, paused and cut off, under 71,111 revokes and 146,350 effects.
It had no violation. The latest stale effect came 3,422 ms after acceptance, against a bound of 4,000.

The doctor once missed two planted faults. It had picked a worker that restarted after the last revoke, which no receipt lists, so they changed nothing. It now picks a listed one. A second reader confirmed that from the record.

The simulator's seed 800280 fails, and still does. A host that was evicted unheard names no open work, which the manual allows and the judge does not. A second reader found the proposed excuse too wide, so it was not added.

## From 0.2.0 under load
The same cluster went from 0.2.0 to 47b23f70 in the changelog's order, with kills, pauses and cuts, under 42,143 revokes. The project's black box knows only 0.1.0, so this used a changed copy, once, on a busy machine.
The latest stale effect came 3,386 ms after acceptance, and the longest gap in acceptance was 1.3 s. The last old node stopped once an upgraded one led, and returned when it was upgraded.

**The judge reported 136 violations,** all that two components were missing from 68 receipts within 0.15 s. That was their host's hand-over between agents, which the judge excuses for 7 s from the new agent's launch, and it came after 7.4 s.
The record shows no work by either component in that time. The run was not repeated.

The later runs, and the final one on 0.3.0, are in [the entry on missing data](missing-data.md).
