# What an election does to the agents

## The problem
Killing the leader took renewals and resumes to three times normal for a second. The aim is twice at most.
All figures are from 8 cores of a busy 32-core EPYC, one run each.

## One of the three was the checker
It carried every gauge forward for 3 s. A dead leader's last rate, which in a small fleet is the whole load, was so counted again
beside the node that had taken its agents. A rate now stands for the time before it was read. Judged again, the same
records of six agents (24 a second is normal) peak at 58, where they had shown 81.

## The rest was agents hopping
Followers miss a lost leader one by one, up to 80 ms apart. An agent left its node the moment that node had no leader, for one that had not
noticed yet, and then left that one too. Each hop was a resume and a renewal, and shunned a node for 10 s, often the one that the agent belonged on.

| option | outcome |
| --- | --- |
| Wait for the node's own word, however long | On paper: a node that is split off never has a leader again |
| **Leave when another node is in a later term, or has had a leader for 300 ms while this one has not** | An ordinary election moves nobody. An agent of a follower that is split off leaves up to 300 ms later than before |
| Do not renew at once in a new term | On paper: nearly every agent has lost a request by then, and its lease is the older for it |
| **Renew at once, but keep a beat of one's own** | Every renewal used to time the next, so one election left a fleet in step for good |
| **Spread moves to the assigned node over a second** | The new leader's agents no longer all leave it while it is coldest |
| **Assign agents to live followers only** | The dead leader was still assigned a quarter of them, so, by arithmetic, 40% of the new leader's stayed on it |

| fleet and fault | before | after |
| --- | --- | --- |
| 6 agents; the busiest second after two kills, a pause and a split, where 24 is normal | 58, 43, 28, 37 | 24, 25, 33, 34 |
| 520 agents on five nodes, leader killed; the busiest half second, where 1,040 is normal | 3,053 | 1,183 |
| the same; resumes in all, where 130 agents had to move | 1,125 | 140 |

No guard lost its lease in any of these. In the runs of 520, the nodes used only the quick compiler.

## A flapping link
Its first run on real processes peaked at 26 requests a second, where 12 is normal. An agent whose node fell silent tried each of the
others, whose silence was a few milliseconds younger, and the drill's proxies delivered all of that when the link healed. It
now moves only to a node that has spoken in the last half of the silence allowed, and the peak was 21. In a fleet of over 500, whose spare
links speak every 800 ms, that can keep an agent on a paused node for up to 275 ms longer.
