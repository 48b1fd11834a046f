# What an agent costs

## The problem
An agent used 0.06 to 0.1 cores in a drill's storm, and the target is 0.03. The prototype's, which has no table and no guards, uses 0.004.

## Where it goes
A real agent with 20 guards was profiled for 20 s, on a crowded virtual machine, at about 600 feeds a second.

| Part of its event loop | Share |
| --- | --- |
| Waiting and waking, in the kernel | 13% |
| Reading and decrypting | about 20% |
| Writing the table, and scanning the slots | 8% |
| Polling the slots, with one `lseek` for each guard | 14% |
| Encrypting and sending the report | 15% |

The profile is flat, and the leaves are cache misses. A wake-up cost 270 µs there, 230 µs on the machines of the wide runs, and 60 µs [on a quiet machine](answers-clock-the-feed.md). The work that a feed needs is under a tenth of that.
So the roofline is a count of wake-ups. A feed needs one, a scan none, and a renewal one for its guards' answers if it travels with a feed. With 20 rounds and 4 renewals a second, and 6 heartbeats on the other links, that is 30.
At 230 µs that makes 0.007 cores. The target allows 130 such wake-ups for the whole process, so it cannot be met at over about 100 feeds a second.

## Changes
| | Gain |
| --- | --- |
| An offer of leases was spread over 62 ms whatever the number of guards, and the agent polls every 4 ms meanwhile. It now takes 0.25 ms for each guard. | Measured side by side with 04dc6709: 115 wake-ups a second became 66 when idle, and 126 became 74 under batches. The loop's cores fell from 0.041 to 0.035, and from 0.049 to 0.044. |
| [Rounds wait for answers](rounds-by-answers.md), and renewals and roll calls go with an answer. | Not measured singly. Between machines, an agent with one guard then had 47 wake-ups a second and its loop 0.011 cores. All of a host's threads had 0.013, against 0.015 before. |
| Chores wait up to 30 ms for the next feed in a storm. | Not measured. |

**The target is missed.** The whole process took 0.049 cores when idle and 0.074 under batches, in its first two minutes.

## What is left
- Halving the wake-ups saved only a seventh of the CPU, so those were the cheap ones. An idle agent's 0.035 cores are not explained, and need a profile of their own.
- The compilers take 0.01 to 0.04 cores for the first minutes. The quick compiler alone would end that, but slow a long catch-up.
- The copy of the table on disk takes 0.01 to 0.017 cores in a storm, for five syncs a second.
- A parent with up to 16 hosts feeds them every commit. At 667 revokes a second that cost a lone agent 0.12 to 0.17 cores.
