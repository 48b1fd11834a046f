# Rebooting a bare majority

## The problem

A lost region leaves three nodes of five. One of them could reboot, but if a second restarted meanwhile, the log waited for
an operator. Each needs the others to confirm its [mark](restart-mark.md), and a rebooted node has forgotten their lineages.

## Options

| Option | Verdict |
| --- | --- |
| Remove a dead member after five minutes | Not built. It helps five nodes with one dead, but a region takes two, and removing both lowers the quorum |
| Let four of five start | It tolerates only one old disk |
| Always write the peers' lineages to the disk | Two copies vouch for each other, with a different sound third each time (`ANY_MARK`) |
| **Write them only in a bare majority, and let them count only for a mark that needs every holder** | Chosen |
| Agents as further holders | Not built. See below |

A unanimous mark is claimed by way of all its holders, so a second claim needs all of them to have forgotten the first. With
the node itself, those are a majority of old disks. A start takes the kept lineages off the disk before it answers anyone,
or a power cut would revive one that it had spent (`KEPT_AGAIN`).

Nodes that are stopped one after the other also end as a bare majority. If two of those disks were later restored from a
backup, they would now start without the third, where they used to wait for it. That is outside the assumptions, but it is
a likely mistake. So the rest must have been silent for 10 s. The price is that a unanimous mark in memory needs all of its
holders, where half would do.

## What the model found

`bare.pml` allows four starts where `mark.pml` allowed two, and its first counterexample used none of the new rules. n1 stops,
with n2 as its only holder. An empty stand-in for n2 answers n1 but cannot dial n3, and n1 passes because every member has
answered. Then n2's own machine returns and n3 confirms it. It never heard of n1's start, so it confirms a copy of n1's old
disk. Only one disk is ever old at a time. Now every member's answer counts only once no starting member could still pass on a
former machine (`UNKNOWN_STAND_IN`).

| Complete searches | States |
| --- | --- |
| Three nodes, three starts, every fault | 0.7 million |
| Three nodes, four starts, one is copied and one moves | 3.2 million |
| Five nodes, two of which stop, crash and are copied | 1.5 million |

Five nodes with three that restart did not finish. `StartupRecoveryTest` covers those with random runs of the real classes.

## What is left

A node that is lost *during* another's reboot still stops the log, and [no rule among the nodes](bugs/reboot-beside-a-loss-stops-the-log.md)
can help. Agents could break the tie between the two halves of the holders. But a claim from memory needs only one half, so it
would have to ask the agents too, or a copy could use them with the other half. Every restart beside a loss would then depend on
particular runs of particular agents. That trades one rare wait for another, and puts hosts among those whom the log trusts.
