# Restarting beside a dead minority

## The problem
With two nodes of five dead, restarting a third left three sound nodes with no leader. The [start gate](start-gate.md) trusts no disk, and wanted a
leader or every member. That is right when nothing is known about the disk, so the task was to know something.

## Options
| option | verdict |
| --- | --- |
| A "stopped cleanly" file | A copy of the disk has it too |
| A mark in memory alone | Covers a crash but not a reboot. And a machine that was replaced by a stand-in comes back with a mark that fits its old disk (`NO_PEERS`) |
| A token that any majority can spend once | The pair in the lost zone never hears of the spending, and accepts the copy when it returns (`NO_HOLDERS`) |
| Keep what nodes know of each other on their disks too | It would let a whole log reboot at once. On paper, two copies of five vouch for each other, with a different sound third each time |
| Take dead members out of the vote | Not built. It lowers what "accepted" means |
| **A mark in memory, a mark on the disk that names its holders, and peers that remember each node's latest run** | Chosen |

The runs that share a mark are a lineage, so a node that crashes again while claiming its mark has lost nothing. The mark costs one small write
to tmpfs after each sync.

The mark on the disk needs most of its holders, since copies can claim it again and again. The one in memory is claimed once, and needs only
half: enough to meet any majority of them. That is what lets a node come back when a zone was lost while it was stopped. If it was
rebooting, it cannot: two of four holders confirm it, and the other two could confirm a copy (`HALF_ON_DISK`).

## The operator's command
It could have been a call of the API. But a node at its gate has applied nothing since its snapshot, so it cannot tell which tokens are withdrawn. The command
leaves a file in the node's directory instead, named after the run, and the other waiting nodes learn of it in their surveys. So it is one command, and it
cannot be replayed by a copy of the disk.

## What the models found
**In the gate, with a change of members.** A newcomer gets the joint members from a leader, wins the next election with votes from nodes that have never
heard of it, and gets an acknowledgement from the old leader. That one then loses its disk, and "everyone" answers it, but nobody names the newcomer. Its old acknowledgement
later commits an entry that the next leader lacks. The library's pre-vote refuses unknown candidates, which made this unlikely. The vote itself now does (`ANY_CANDIDATE`).

**In the mark.** A replaced machine came back, vouched for another replaced machine while still at its gate, and then passed the gate from the leader. It kept its lineage, which made
its earlier answer look confirmed. Passing another way now starts a new lineage (`SAME_LINEAGE`). The argument on paper and the seeded test had both missed it.

Two other counterexamples were the model's own mistakes: an acknowledgement that outlived the floor which would have held it, and an answer compared with
a lineage as it was at another time.

| complete searches with no violation | states | in CI |
| --- | --- | --- |
| `gate.pml`, 3 nodes, 2 restarts, some on the mark | 0.3 million | yes |
| the same, 3 terms and 1 restart: a node is added to three | 4.9 million | yes |
| one of four is removed | 6.4 million | yes |
| one of three is replaced (`-DN=4 -DOLD=7 -DNEW=11 -DTERMS=3 -DSLOTS=1 -DMARK`) | 17 million | no |
| `mark.pml`, 5 nodes, one of them restarts 3 times | 9.1 million | with 2 |
| 3 nodes, two of them restart, 2 starts in all | 0.4 million | yes |
| 5 nodes, two of them move between machines, 4 starts in all | 4.8 million | yes |
| one of three is replaced, 2 starts ([now larger](bugs/member-change-voids-restart-mark.md)) | 7.0 million | yes |
| the same, 3 starts | 174 million | no |

Six nodes with a change did not finish in four minutes. The gate's model has one entry a term, so each step of a change needs an election there.

## On real machines
[performance.md](../docs/performance.md) has the figures. The reboots there are a SIGTERM and the loss of the mark in memory, on a machine that stays up. The power cuts
dropped unsynced writes, and the mark was removed by hand. In one more, the mark was left: the disk held all that it said, and the node came back by itself.
