# Against the first working version

The tag `baseline` (bf8c0ce) is the first commit on which `small-storm` ran end to end. This page compares it
with e99d6e2, the candidate.

- On `small-storm`, the median p99 from revoke request to complete receipt fell from 42.6 to 28.3 ms.
- On `box-storm`, the baseline does not keep up. The candidate completes every revoke, but with a p99 of
  426 to 1,679 ms, far from the aim of 10 to 20 ms.

## Release 0.6.0
The same drill, `small-storm`, ran in turns with ee48a486 on another such machine. The baseline took 10.6 / 26.5, 9.8 / 28.6 and 9.7 / 23.5 ms as p50 / p99, and the release 5.5 / 27.0, 5.8 / 18.5 and 5.7 / 22.0.
All six held. The median fell by two fifths, and the ranges of the p99 overlap.

## Method

Three runs of each commit, alternating and baseline first, on a 32-core AMD EPYC VM that ran nothing else. Its
physical host was shared. Each commit was built beforehand. There was no warm-up run, and no run was repeated or
left out. A run was these two commands, with the same workload files for both commits:

```sh
timeout -k 3 85 bin/fenceline drill workloads/small-storm.json --out D1
timeout -k 3 230 bin/fenceline drill workloads/box-storm.json --out D2 --log-jvm=-Xmx4g
```

The figures are from each `summary.json`. Times are in milliseconds. "Worst 10 s" is the highest p99 of completion
in any 10-second window. "Fenced" is `healthy_fenced_share`, and "met open" is `met_open_effect_share`. "Cores" is
the mean CPU use, the drill's own included.

## small-storm: 3 log nodes, 40 components

All six runs exited 0 with the verdict `held`: no violation, all 10,005 revokes complete, no valid job refused,
and a fenced share of 0.

| commit | run | accept p50 | accept p99 | complete p50 | complete p99 | worst 10 s | stale jobs refused | met open | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 1 | 5.5 | 17.8 | 15.3 | 36.0 | 37.7 | 20,319 | 0.31% | 14.5 |
| baseline | 2 | 4.9 | 23.3 | 14.3 | 47.6 | 53.3 | 20,432 | 0.29% | 13.5 |
| baseline | 3 | 4.0 | 18.4 | 12.3 | 42.6 | 48.6 | 19,871 | 0.29% | 12.5 |
| candidate | 1 | 4.2 | 10.4 | 12.0 | 33.2 | 41.2 | 21,060 | 0.27% | 10.8 |
| candidate | 2 | 3.9 | 11.6 | 11.4 | 28.3 | 33.3 | 20,081 | 0.28% | 9.6 |
| candidate | 3 | 3.1 | 8.6 | 9.2 | 23.1 | 25.9 | 19,579 | 0.17% | 8.4 |

The two commits' ranges do not overlap for accept p99, complete p50, complete p99 and cores. They do for accept p50
and for the worst 10 s. The median p99 gains 14.3 ms and the baseline's own runs span 11.5 ms, so three runs give
only a rough size for the gain.

## box-storm: 5 log nodes, 1,000 components, 10 million grants

| commit | run | exit | verdict | violations | complete, of 40,020 | valid jobs refused | stale jobs refused | fenced | met open | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 1 | 1 | broken | 551 | 425 | 2,315 | 130,998 | 7.9e-5 | 0.06% | 30.1 |
| baseline | 2 | 137 | none | | | | | | | |
| baseline | 3 | 1 | broken | 976 | 1,742 | 1,590 | 162,614 | 0 | 0.18% | 30.2 |
| candidate | 1 | 0 | held | 0 | 40,020 | 0 | 233,593 | 7.5e-6 | 0.25% | 25.9 |
| candidate | 2 | 0 | held | 0 | 40,020 | 0 | 227,054 | 1.3e-6 | 0.29% | 26.4 |
| candidate | 3 | 0 | held | 0 | 40,020 | 0 | 242,763 | 9.1e-7 | 0.25% | 25.5 |

| commit | run | accept p50 | accept p99 | complete p50 | complete p99 | worst 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| baseline | 1 and 3 | infinite | infinite | infinite | infinite | infinite |
| candidate | 1 | 33.6 | 389.2 | 83.9 | 425.7 | 509.5 |
| candidate | 2 | 60.4 | 1,677.6 | 130.4 | 1,679.2 | 1,808.5 |
| candidate | 3 | 39.7 | 900.4 | 91.5 | 901.1 | 1,058.7 |

Most of the baseline's revokes got no answer, so its percentiles are infinite and there is no ratio to quote. All of
its violations were `incomplete_receipts`: revokes that were accepted, and for which the drill never saw a complete
receipt. Its second run was killed at the 230 s limit before it wrote a summary. By then it had logged a blocked
Vert.x event loop, and 39,960 revokes still open at second 89.

The candidate's p99 varies fourfold between runs, and its accept p99 is nearly as high as its complete p99. That
points to the path up to acceptance rather than to the guards. These runs did not isolate the cause.

## What this does not show

- Each commit ran its own drill and checker, and those changed too. The differences belong to the product and the
  drill together, and these runs cannot say which of the two made the baseline fail `box-storm`.
- Log nodes, agents, components and the drill share 32 cores, and `box-storm` keeps 26 to 30 of them busy on average.
  Its figures describe a crowded machine, not a deployment.
- The VM's CPUs waited for the host's for 11.7, 22.3 and 10.2 s in the baseline's runs, and for 50.7, 26.4 and 38.4 s
  in the candidate's, against 5,200 to 6,100 CPU seconds a run.

## Again, at 0.2.0
bf8c0ce against 1dc3ba4, which scans slots and gathers revokes: `small-storm` with a new seed, three runs each in turn, on a 32-core EPYC VM that ran nothing else.
All six held and refused no valid job. The baseline's receipt waited for each guard's own answer. Its drill cannot run on several machines, so there is no larger comparison.

| ms | complete, p50 | complete, p99 | accepted, p99 | roll call, p99 | cores |
| --- | --- | --- | --- | --- | --- |
| baseline | 11.7, 10.1, 11.0 | 62.9, 30.9, 34.3 | 33.8, 13.2, 15.3 | | 11.1, 9.0, 10.4 |
| 1dc3ba4 | 6.8, 7.5, 6.7 | 25.7, 26.2, 20.7 | 13.3, 14.1, 12.1 | 662, 664, 657 | 8.2, 9.0, 8.1 |
