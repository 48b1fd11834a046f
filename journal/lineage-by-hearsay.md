# Confirming the mark of a node that one has never met

## The problem
A restart mark counts once a majority knows of no later run of its node. A node that was added while another was down
never saw that one, so three sound members of four waited for `node trust`. A member that missed an add had the same
fault the other way round. [An earlier try](bugs/member-change-voids-restart-mark.md) found no rule, because the
newcomer may have had an earlier run in which a stand-in asked it.

## The rule
A node may take an absent member's lineage from others who, with that member, are a quorum of every set of members that
any of them has had since. A stand-in's witnesses meet every such quorum, so no lineage that has been replaced can
gather one. Each of four conditions is needed, and `mark.pml` finds a start on an old disk without it.

| Taken out | What goes wrong | States to the failure |
| --- | --- | --- |
| The quorum (`ONE_VOUCHER`) | One node that missed the stand-in spreads the old lineage | 540 |
| No hearsay about a node that has asked (`NO_BAR`) | A witness takes the old lineage from those whom the survey has not reached | 1,706 |
| Witnesses answer twice (`ASKED_ONCE`) | The same, after a restart has made the witness forget the question | 1,117 |
| Hearsay makes no holder (`HEARSAY_HOLDS`) | Two of four holders let the mark in memory be claimed, so the other two are still a quorum with its node | 2.2 million |

With all four, the searches are complete: four nodes with every fault (0.8 million states), five with two forgetful ones
(0.1), an add (1.0), and two nodes that move (1.6). Five nodes with every fault were searched only with a rule taken out.

A node that starts without a mark pays one more round, which is 20 ms, or 0.5 s beside a silent member. A node of 0.4.0
asks only once. That matters only if a newer witness restarts, passes its gate and inquires within that round of 1 s.

## What else was considered
- **Sending one's lineage with each probe** would have passed the test for a new node, but not helped a member that was
  down until after the crash.
- **Keeping the peers' lineages in the mark on the disk** would let a node restart while the only other one reboots. On
  paper, a copy of that disk revives a lineage that a survey of every member had spent.
- **A reboot beside a loss** still needs a witness outside the three nodes, and an old image still needs the hypervisor.
  Hosts that have heard of later entries could narrow the second, but a revoke is accepted before any host hears of it.

## Mistakes
Two simulated tests proved nothing as first written. In one the copy rightly learned its floor from a leader. In the
other the forgetful node rightly took the stand-in's lineage, so it passed with the quorum taken out. Only planting each
bug showed that. `HearsayTest` now checks the rule directly.
