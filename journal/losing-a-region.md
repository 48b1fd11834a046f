# Measuring the loss of a region, and of half a leader

## The problem
The targets speak of regions and of *lost work*. The drill had one delay for all links, and counted only refusals of valid jobs. That count says little: a worker that is refused
waits for its lease, so an outage of any length costs about one refusal for each component. It also counts the hosts that the fault itself hit.

## What the drill gained
- **Sites** are dealt round by index, which gives 2, 2 and 1 with no further field. A lost site is one fault with all its victims. Three faults at one moment would have split the
  site's hosts from its own nodes, and so missed the case in which they go on trusting a deposed leader.
- **Partial faults** depend on who dialled, which a rule on the direction of bytes cannot say.
- **Lost work** comes from the lines on leases that histories already had, so old runs can be judged again. A direct effect never waits for its permit, so those lines show all of it.
- **Holds** have lines of their own. A probe's read that began under a hold may be checked after the lift, so judging it needs its end. That is a new kind of line and not a new
  field, since scripts split the old lines.

## Figures
Three alternating runs of each build on one machine with 32 cores. *Before* is 6a4a0a73 with this drill, and *after* is 8ed3c2f6, which [judges its leader](judging-the-leader.md)
and prefers a site. The machine's processors waited 63, 2 and 3 s for their host in the runs before, and 12, 3 and **910 s** in those after. No run broke a promise.

`small-lost-site` was raised to 10,000 revokes and 3,000 new grants a second, 3 million grants, and 36 components on 12 hosts.

| | before | after | target |
| --- | --- | --- | --- |
| Lost work elsewhere | none | none | none |
| Longest stall of acceptance, ms | 847; 1,398; 1,128 | 1,003; 843; 744 | 600 |
| Slowest receipt, s | 6.9; 5.3; 5.5 | 6.8; 7.1; see below | 5.5 |
| The split-off hosts work again after, ms | 557; 475; 953 | 422; 367; 563 | 3,000 |
| Median receipt once the region is back, ms | about 235 | about 140; 185; 290 | 138 |
| The log's cores | 8.3; 7.2; 7.2 | 8.5; 8.1; 7.5 | |

The columns do not meet the same fault. Before, the lead lay where the first election put it, and only one of the six losses took the leader. After, it had returned to the first
site each time. In the third run after, 5,875 of 690,000 revokes were never accepted. They were due in the last seconds, when receipts took 2 s. That run was short of processors,
but the cause was not traced, and nor was that of the receipts of 7 s.

`small-half-leader` ran as it is.

| | before | after | target |
| --- | --- | --- | --- |
| Lost work when the leader cannot be dialled, ms | 11; 13; 0 | 0; 0; 9 | none |
| Longest stall of acceptance, ms | 2,115; 2,071; 1,191 | 796; 756; 2,145 | 1,000 |
| Receipts are slow, with links 200 ms slower, for | all 7 s | 2 s | 3 s |

## What I guessed wrong
- **That four cores could show a region's loss.** They were saturated, and gave a stall of 2.6 s and 140 ms of lost work. The run still led to two real faults in elections.
- **That the healthy median would be one number.** With the leader in the first site it was 140 ms in one run and 185 ms in another, each steady. Which node feeds the far site may
  decide that, as feeders do not know sites yet.
