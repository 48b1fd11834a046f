# What could be deleted from 0.3.0

## The problem
The Java under `src/main` had grown from 55,000 to 92,000 lines in one release. A review from reading listed what could go, with estimates. The aim was several thousand
lines fewer, with no change of behaviour. **That aim was missed:** the deletions below come to about 1,700 lines, and nine tenths of those are benchmarks.

The counts leave out comments, blank lines and imports, and a move counts as nothing. "Tests" is what lies under `src/test` or `tests`.

| change | commit | the review's estimate | code | tests |
| --- | --- | --- | --- | --- |
| No running beside 0.1.0 | 491e0188 | 350 | −62 | −25 |
| [No test tools in the product](product-and-test-tools.md) | d8d292fd | | +17 | +4 |
| One load generator | 13af8403 | 1,000 | −41 | 0 |
| Repeated set-up, unused members and durable writes | 52c462a3, 8f6a684f | | −10 | −79 |
| Twelve benchmarks that no page draws a figure from | de5afb9c, 0855231f, 40f81510 | 1,200 | −90 | −1,398 |
| The black box's machines on the drill's parts | not done | 700 | | |
| Three special cases of the guard | not done | 220 | | |

The whole tree follows, before and after these changes. It includes what other work added meanwhile.

| folder | code at 122e6104 | at 40f81510 | change | tests at 122e6104 | at 40f81510 | change |
| --- | --- | --- | --- | --- | --- | --- |
| `.ci` | 39 | 39 | +0 | 0 | 0 | +0 |
| `bin` | 188 | 197 | +9 | 0 | 0 | +0 |
| `clients` | 7,539 | 7,557 | +18 | 1,443 | 1,483 | +40 |
| `common` | 3,203 | 3,224 | +21 | 606 | 606 | +0 |
| `deploy` | 99 | 114 | +15 | 1,158 | 1,166 | +8 |
| `examples` | 986 | 986 | +0 | 4,238 | 4,091 | -147 |
| `host` | 12,099 | 12,111 | +12 | 3,065 | 2,866 | -199 |
| `integrations` | 12,847 | 12,846 | -1 | 9,354 | 9,303 | -51 |
| `receipt` | 3,828 | 3,828 | +0 | 849 | 849 | +0 |
| `server` | 20,376 | 20,684 | +308 | 13,116 | 12,576 | -540 |
| `verification` | 18,765 | 19,299 | +534 | 4,650 | 4,549 | -101 |
| all | 79,969 | 80,885 | +916 | 38,479 | 37,489 | -990 |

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
