# Tests are pinned to a few cores, and share them by their measured use

## The problem
The suite took 41 to 51 minutes on 32 cores, and kept about half of them busy. Ten timed classes ran one by one on the whole machine. It also failed three times in a row, each time
in a few tests, so finished fixes reached nobody.

## The unsteady tests were bugs
| test | cause |
| --- | --- |
| `CrowdIT` | The guard's own threads waited behind its workers ([crowds-and-locks](crowds-and-locks.md)) |
| `ConsentExampleIT` | [A stopped node went on making its cache](bugs/stopped-node-goes-on-making-its-cache.md) |
| `SlowNetworkTest` | Spare links were not dialled for a backlog that was already sent |
| `LateImportIT` | The test's own: it looked for an entry up to a minute after it was written, and a node drops entries after 11 to 30 s. It now looks at once |

## Two schedules
Pinning matters twice. It keeps bursts away from timed tests, and a JVM that sees four cores starts fewer compiler and collector threads.

| schedule | tests took | cores set aside and used |
| --- | --- | --- |
| Every job has 2, 3, 6 or 10 cores to itself | 1,591 s, beside eight other builds | 50,200 and 21,700 core-seconds |
| **Timed jobs have 10 to themselves. The rest get 2, 4 or 8, and share them up to a mean load of 0.7** | 1,172 s on a quiet machine, with 200 more tests | The machine was 10 to 30% idle once the timed jobs were through |

The two runs had different neighbours, so their times do not compare. What decided was the first run's own figures: jobs used 43% of their cores. Replayed on those figures, limits
of 0.6, 0.7, 0.8 and 0.9 took 1,421, 1,296, 1,228 and 1,196 s, and I took 0.7 to leave room for bursts.

The node's start-up cache is made before the tests, which takes about 20 s. Otherwise the first long test makes it on its own cores, and the drills, which now come first, would run without it.
Shared servers and running lint beside the tests were not built. The whole build takes about 110 s.

## No test is narrower
A test's JVM keeps a common pool and a scheduler of virtual threads as wide as the machine, since tests make load with them. Their child processes do see fewer cores, but their loads
are fixed counts. The drill reads the processor count twice. It starts 8 hosts at once and not 16, before any load. And it turns the optimising compiler off below two cores a node,
which ten cores never are.

## What I guessed wrong
- **That ten cores were enough for every drill.** `small-rollout` starts five JVMs a second during its storm. It used all ten, the log lost its leader, and a receipt took 3.9 s against a
  limit of 1 s. It had passed once before on ten. It and `small-replace` have the whole machine again.
- **That a job with a low mean may share with anyone.** `FrozenWorkerIT` allows a killed process half a second to exit, and neighbouring agents run at the highest priority
  ([killed-worker-exits-late](bugs/killed-worker-exits-late.md)). It has four cores of its own.
- **That one passing run meant a steady suite.** The code of run 3 failed three other tests on its next run. Every class that gives some work only a few seconds now has cores of
  its own, which cost no time that I could see.
- **That the shared disk might stall syncs.** A probe beside run 6 saw none over 0.2 s.
- **That crowding the tests would find the fragile ones cheaply.** With twice the load on four cores, ten jobs took ten minutes and showed nothing.
- **That the idle scheduling class would keep other work out of the first run.** Linux shared the cores by session first, so it did nothing between sessions.

## Every full run
| run | machine | time | passed | failed |
| --- | --- | --- | --- | --- |
| 1, first schedule | load 100 to 160 | 28.9 min | 4,378 | The black-box check, which was starved on six cores and now has ten; `LateImportIT`; a long line in the runner |
| 2 | quiet | 21.8 min | 4,578 | `small-rollout` and `FrozenWorkerIT`, as above; a changed message in `RestoreIT`, `PurgeIT` and `NewestServerIT`; an addition of a node that hung in `RestartMarkTest` |
| 3 | quiet | 22.9 min | 4,584 | None |
| 4 | quiet | 24.5 min | 4,589 | `EndDatesIT`, which must make 10,000 grants in 6 s, was starved on shared cores |
| 5, the code of run 3 | another | 23.4 min | 4,581 | `EndDatesIT` again; `ConsoleReceiptsIT` entered a frame just as the roll call replaced it; [`small-feeders`](feeders.md#when-all-of-a-hosts-feeders-die) |
| 6 | quiet | 23.6 min | 4,931 | `BackfillIT` and `OverloadIT`, from new changes; `small-rollout`, where a component that exited left a permit in its slot |
| 7 | quiet | 27.9 min | 4,944 | None. The same jobs took 28,000 core-seconds against 23,000 in run 6, and the build took a third longer, so the machine itself was probably slower |
| 8 | quiet | 29.0 min | 4,960 | None, in 29,000 core-seconds |
| 9, the code of run 8 | another | 25.3 min | | None |
| 10 | quiet | 28.3 min | 5,203 | `LogPodsIT`, where a manifest gave a node an empty site |
| 11 | quiet | 33.8 min | 5,210 | None. The first half of the jobs took 30% longer than in run 10, for no known reason |

Outside these runs, `StuckExporterIT` once got no reset in time, and a new case of `FileExportIT` lost its lease. Both ran in the idle class on busy cores, and passed without it.
