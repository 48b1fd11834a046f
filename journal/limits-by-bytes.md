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

## A feeder
Its heap is 512 MiB, and as much again may be direct buffers. Four of its limits were for one connection, of which it takes 2,048, or for one node. Those in bold are new. They came from reading, and no feeder was seen to run out of memory.

| What | Bound | Past it |
| --- | --- | --- |
| Frames that wait for agents | **128 MiB for all,** in which a shared frame counts once. It was that for each | The longest queue's connection is dropped, as is any that takes nothing for 3 s |
| What TLS has copied for an agent | **96 KiB each,** or 192 MiB of direct buffers. It was 64 KiB and a whole frame | The rest waits above |
| Agents' unfinished messages, and the last `Hello`, `AvoidNode` and report of each | **32 MiB for all,** at their size on the wire. Each could be 1 MiB | The connection that holds most is dropped |
| Connections, with those in a handshake | **4,096,** by count | The newest is dropped |
| Long frames kept for a node to name | **64 MiB for each of two nodes, and 4 MiB for each other.** It was 64 MiB for every node that it had used | It hangs up on a node that it does not use |
| Feeds, leases and heartbeats held for a host's window | 100 ms of them, by time. The feeds are shared, and a node sends 500 MB a second at most | They are sent |
| What is gathered for a node | 256 KiB and one message. Requests for leases go by time, within 10 ms | It is sent |
| What a node has not taken | 4 MiB for each node | It hangs up |
| A node's unfinished message | 16 MiB for each node | It hangs up |
| What nodes say before the second has spoken | 500 ms of heartbeats, by time | It is read |
| A tally's seats and positions | One seat for each host, those that left in the last 500 ms, and one position for each round of the last 2 s or so | |

Two gaps remain. A parsed report can take many times its size on the wire, so hosts that fill their 32 MiB with tiny entries could still fill the heap. And 4,096 idle connections keep new ones out for the 10 s of a handshake,
where dropping the oldest handshake would not. `FeederMemoryTest` fills a real feeder with messages, and checks the queues' limit without sockets.
