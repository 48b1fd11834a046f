# Limits by bytes, and a weight for every kind of request

## The problem
For the third release in a row, something that was limited by count stopped or killed a node. This time it was [the stream's blocks](bugs/one-reader-of-stream-kills-the-log.md), [lifts](bugs/lifting-holds-stops-the-log.md)
and [pages of holds](bugs/listing-holds-unseats-the-leader.md). Each came with a feature, and passed as the lightest of its kind because nothing asked what it weighed.

## What was chosen
Two switches have no default. `Footprints` says what each kind of request reads and writes, and `EveryRequestIT` floods a node of 1 GiB with the largest of each, beside a guard that must keep its lease.
A new kind does not compile until it is in both. The weights are the leader's alone, so no entry's outcome depends on them, and no format changed.

## What was not
- **Weights learnt from each caller's last answers.** They need no code for a new kind, but the first burst is the fatal one, and it would pass.
- **The worst case for every read.** Fifty records of Consents could take 3.2 MB, so each such read would queue with the batches, and be refused during a bulk revoke. Withdrawals need those reads.
  They weigh only as their keys, and the API's 16 places bound them. Their flood passed the test.
- **Short pages of holds.** A node of 0.6.0 would take one for the last.

## The same mistake elsewhere
Tidying read 256 patients at once and a recovery's listing 2,000, and one patient's row can take megabytes. Both now read pages that end at 1 MiB. `WriteBehindTest` checks such pages against a sorted map.
No test fills a heap through either of them.

## What is bounded by what
This is what I read, and not the whole list. The queues of feeders and agents are in [the agent's README](../host/agent/README.md#what-is-queued).

| What | Bound |
| --- | --- |
| The stream's decoded blocks | 36 MiB for each of two pagers, and one chunk in hand for each |
| One chunk of the history, with its apps | About 65 MB, by the 500,000 grants of a request |
| The 64 chunks that were read back | About 300 kB of text each, now that they lack the apps |
| The history's queue | 64 MiB, by weight |
| Ends in memory | An eighth of the heap |
| A walk's page of patients | 1 MiB and one row |
| A page of holds | 1,000 holds, or about 5 MB, which is weighed |
| Registry versions | **512 and 4, by count** |
| A batch of doubted ends | **2,000, by count,** or about 9 MB |
| The hold requests that a recovery owes | **Read all at once** |

The test's table lacks the four kinds that exist only after a recovery. It has one node, so it does not load the links between nodes.
