# What could be deleted from 0.3.0

## The problem
The Java under `src/main` had grown from 55,000 to 92,000 lines in one release. A review from reading listed what could go, with estimates. The aim was several thousand
lines fewer, with no change of behaviour. **That aim was missed:** the deletions below come to about 1,700 lines, and nine tenths of those are benchmarks.
Other work added more meanwhile, so the tree ends **434 lines larger** than it began, with 1,132 more of code and 698 fewer of tests. A second pass aimed at 1,500 fewer, and found 35.

The counts are of tracked Java, Python, JavaScript, SQL, protobuf, Promela and shell. They leave out comments, blank lines and imports, and a move counts as nothing. "Tests" is what lies under `src/test` or `tests`.

| change | commit | the review's estimate | code | tests |
| --- | --- | --- | --- | --- |
| No running beside 0.1.0 | 491e0188 | 350 | −62 | −25 |
| [No test tools in the product](product-and-test-tools.md) | d8d292fd | | +17 | +4 |
| One load generator | 13af8403 | 1,000 | −41 | 0 |
| Repeated set-up, unused members and durable writes | 52c462a3, 8f6a684f | | −10 | −79 |
| Twelve benchmarks that no page draws a figure from | de5afb9c, 0855231f, 40f81510 | 1,200 | −90 | −1,398 |
| The second pass: the cases `cpu` and `waits` of `BurstBenchmark`, an overload that only a test called, and the drill's own way to issue a feeder | | | −5 | −30 |
| The black box's machines on the drill's parts | not done | 700 | | |
| Three special cases of the guard | not done | 220 | | |

The whole tree follows, before these changes and after the second pass. It includes what other work added meanwhile, of which the black box's new checks are 561 lines.
The harness, with 511 lines of code and 170 of tests, moved from `verification` to `common`.

| folder | code at 122e6104 | after | change | tests at 122e6104 | after | change |
| --- | --- | --- | --- | --- | --- | --- |
| `.ci` | 39 | 39 | +0 | 0 | 0 | +0 |
| `bin` | 188 | 197 | +9 | 0 | 0 | +0 |
| `clients` | 7,655 | 7,671 | +16 | 1,437 | 1,483 | +46 |
| `common` | 2,768 | 3,288 | +520 | 447 | 617 | +170 |
| `deploy` | 99 | 114 | +15 | 1,171 | 1,181 | +10 |
| `examples` | 1,003 | 1,004 | +1 | 4,274 | 4,125 | -149 |
| `host` | 12,260 | 12,275 | +15 | 3,090 | 2,900 | -190 |
| `integrations` | 12,990 | 13,168 | +178 | 9,438 | 9,627 | +189 |
| `receipt` | 3,882 | 3,882 | +0 | 859 | 859 | +0 |
| `server` | 20,542 | 20,883 | +341 | 13,230 | 12,703 | -527 |
| `verification` | 20,468 | 20,505 | +37 | 4,822 | 4,575 | -247 |
| all | 81,894 | 83,026 | +1,132 | 38,768 | 38,070 | -698 |

The fixes to Consents and to definer functions came after that. At 9a598b6f the code is 1,529 lines longer than at 122e6104, and the tests are 165 shorter.

## The code for 0.1.0
A fleet on 0.1.0 must take the steps of 0.2.0 first. So an agent no longer starts beside one of another slot format, a node refuses link version 1, and the leader no longer evicts
an old agent's table early. The first guess was that everything which names 0.1.0 could go with them. Most of it cannot:

| stays | why |
| --- | --- |
| `PeerVersions` | It holds nothing specific to 0.1.0, and lets a node of 0.3.0 run among those of 0.2.0 |
| Deferred tags in `TicketMaker` | The entry at which tagging begins sets the jump in every later stamp. A log of 0.2.0 that holds that entry must replay to the same tickets |
| `isUpgraded` and `Version1Requests` | They replay stored entries of version 1 |
| The suffix in `HostDirectory` | An agent of 0.2.0 that started beside 0.1.0 took names that end in `.2`, and its guards use them until the directory is emptied |
| The lists in `Feed` and `TablePart` | They are not the old form of the packed cells: a live feed needs to say which revoke made each change |
| `relay` and `grace_millis` in `agent.json` | Files that follow the manual of 0.2.0 have them |

## One load generator
The drill and the benchmarks had five loops that paced calls, two that loaded grants, and two readers of a node's counters. `drill/load` now has one of each. The drill's measured
revokes keep their own sender, since a workload gives each a random time and picks its target from the state of the run.

The review proposed making `bench fleet-*` a mode of the drill. That was weighed from the code, and not built. The drill gives every component a process of 45 MB, and records each effect.
The fleet benchmark keeps hundreds of agents and thousands of guards in one process, which is the only way to reach 10,000 agents. Its hosts, its sampling and its report would all have moved
into the drill unchanged. `ReceiptBook`, which the estimate included, belongs to the etcd benchmark.

## One fault injector
Log nodes and feeders in the drill now take pauses, kills and restarts through one method. The black box keeps its own machines. They start `bin/fenceline` as an operator does, of either release,
and change the kernel's real clocks. The drill's parts start main classes of their own on a simulated clock. Only `machine/program.py`, of 61 lines, does what the drill's `Supervised` does.
Driving the drill's parts would have saved those lines, and the black box would no longer have checked the shipped command on real clocks.

## The guard's special cases
The write gate knows that a thread has a permit, and not whose bytes are in a buffer. A trial took out the hooks of all three classes, and ran the tests of outputs:

| without | result |
| --- | --- |
| `DeferredOutput` | Five of its eight tests failed. A cipher took another patient's write, which sends the revoked patient's last block, and a valid zip file could not be closed |
| `Compressors` | An effect's bytes were still in the deflater after it had ended, so the next effect would send them |
| `ObjectStreams` | The same held for an effect's primitives |

So all three stay.

## Benchmarks, copies and dead code
A benchmark stays if a page gives its figure or its command. The others can be run from 122e6104. The drill's workloads and `fenceline bench` time the same paths end to end,
but nothing now times the ledger's store, the history's store or the Raft log by itself.

A search for repeated text found no copy longer than about 20 lines. A search of the compiled classes for members that nothing calls found a handful outside the published API.
What remains is features and their checks, so a much smaller tree needs fewer features.

The second pass searched again, in four ways:

| search | found |
| --- | --- |
| Members, fields, constants, messages' fields and metrics that nothing uses or no page shows | A few small ones. All but one are published, serve several tests, or read stored data |
| Methods that share over two fifths of their runs of four tokens | 590 lines at the very most, in groups of under 30. Those that were read mostly differ in what they do, or lie in modules that share no code |
| Runs of the same statements that a helper would shorten | 22 lines |
| Reading the drill, the benchmarks and the API, and most of the command, `common` and `receipt` | Nothing of any size |

## What each doubted mechanism gains by itself
The review named mechanisms whose own gain nobody had measured. Some had a figure in the journal after all.

| mechanism | its own gain | verdict |
| --- | --- | --- |
| `WriteBehind` | [Batch revokes rose from 116,000 to 149,000 a second](ledger-storage.md), in one run each | stays |
| `Preloader` | [A node starts in 2.7 s and not 3.8](fast-failover.md#starting) until it has its cache, and [a command takes 0.81 s and not 1.04](command-start-up.md) | stays |
| `HeapGoal` | [A soft limit took the p99 from 58 and 99 ms to 19](heap-growth.md) | stays |
| `CachingTrustManager` | [A returning host's handshake takes 0.4 ms and not 1.2 to 1.6](mass-return.md) | stays |
| The double flush in the API and the client | [It cost a burst 2.5 ms](real-bursts.md) | deleted in f7ade557 |
| The limit on a node's open calls | Other limits refused the same requests | deleted in cf617b57 |

The limit on the core thread's queue stays unmeasured. It is also the only bound on messages from other nodes.

The rest were measured at d391297e, with a throwaway switch for each, in three alternating runs. The runs had 10 cores of a 32-core machine whose load average was 44 to 157, so only large differences count.

**The two receipt pacers.** `verification/bench/fleet 40 4` ran at 667 revokes a second, and its hosts were stopped three times for 6 s. Each stop ends about 3,000 receipts at once.
The table gives each run's p99 of acceptance, in ms. `ReceiptQueue` was on throughout.

| pacer | a caller that only counts its receipts | a caller that spends 0.1 ms on each |
| --- | --- | --- |
| at both ends | 87, 80, 103 | 100, 108, 103 |
| in the node alone | 105, 112, 88 | 239, 237, 249 |
| in the client alone | 146, 203, 176 | |
| in neither | 155, 194, 143 | |

The node's pacer nearly halves the stall. After the first column I took the client's for useless, but it also paces the caller's own callbacks, and the second column shows that. Both stay.

**The API's early refusal of grants while revokes queue.** The leader's `Intake` refuses grants too, so this looked like a second refusal of the same request.
`bench fenceline-overload` offered 750,000 revokes a second in batches, for 10 s.

| | with it | without |
| --- | --- | --- |
| a single revoke's receipt, p50 in ms | 389, 348, 312 | 393, 398, 394 |
| the same, p99 | 522, 495, 520 | 670, 566, 532 |
| grants that passed, of 1,000 | 4, 8, 12 | 269, 228, 359 |
| batch revokes that passed, thousands a second | 154, 154, 174 | 156, 147, 158 |

Its gain is small, though single revokes were faster in each pair. Without it, about 30% of grants pass while 80% of batches are refused, and the manual promises that grants are refused first. It stays.

**Consolidating flushes between log nodes,** which is one line in the transport's `Connection`. `BurstBenchmark bursts peak` could not tell it from the noise.

| | with it | without |
| --- | --- | --- |
| a lone revoke, ms | 11.5, 15.5, 11.9 | 14.0, 11.2, 15.3 |
| 1,000 grants, ms | 36, 50, 44 | 41, 37, 40 |
| the peak, thousands a second | 37, 41, 40 | 34, 44, 43 |

It is there to save packets, which cost little on loopback and [were the bottleneck between real machines](request-pacing.md). Three alternating runs of `verification/bench/fleet` on a quiet machine then counted them. With 4 hosts, a whole run sent 588,000 to 605,000 TCP segments with it, and 601,000 to 628,000 without. With 200 hosts, whose requests are paced, it saved none. No latency moved. So it stays for about 4% of a small fleet's packets.

## Switches that are off by default
A search of the system properties, environment variables, configuration keys, options of the command and `with` methods found no hidden switch for speed.
Each that trades safety, proof or cost now says beside its definition what it gains, why it is off and when to use it. A flag that only picks an action or a form of output, such as `--dry-run` or `--json`, has just its help text.
These have no entry of their own, and were decided by reasoning and not by measurement:

| switch | why it is off |
| --- | --- |
| `observing()` and `fenceline.gate.observe` | A service that was never taken out of this mode would look protected, and leak through any plain write |
| `Enforcement.RECEIVER` and `SELF_REPORTED` | The first allows no direct effect, and the second rests on the component's word |
| `--extend` of `grant` and `consent` | The command cannot tell whether a file is older than the end that it would move |
| `revoke --no-wait` | A script that goes on at once could take an accepted revoke for a complete one |
| `fenceline.web.reader-header` | Without a gateway that replaces the header, a client could choose its own tickets |

## Can an outsider read the manual?
The pages were first read against the code.

- **Why may a restarted node not vote yet?** The index leads to `log-nodes.md`, whose first section answers it: the node cannot tell its disk from an old copy. Its three ways through the gate and its rule for votes agree with
  `RecoveryQuorum` and `StartGate`. Two sentences were mended. One spoke of "starting points", which no page defines, and one said "most" where the code needs more than half.
- **What should one do when a write is refused?** The index leads to the section of that name in `guard.md`, which gives five reasons and a remedy for each. It did not mention SQL that a protected table refuses, or
  requests that the log refuses, and now points to both.

A model that had seen nothing of the project then answered both questions from `docs/` alone. It found each answer one link from the index, and both were right. It was unsure when a node votes again, because the page did not name the gate's two stages, and it listed ten unclear sentences. All were rewritten.
