# A revoke that was accepted late got no receipt, and slow hosts got the blame

## How it showed
One run of 04dc6709, with 2,000 agents at the peak on one machine, counted 9,638 of 100,000 revokes as never complete. The hosts' threads were saturated. That benchmark threw the causes away,
so **which of the causes below struck that run cannot be known.**

## Reproducing it
Three nodes, two feeders, the hosts and the Java client shared three cores of a crowded machine. The hosts' processes were stopped and continued at random. Each failure's text was kept.

| Build and load | Hosts | Failed | Slowest acceptance; receipt |
| --- | --- | --- | --- |
| 04dc6709, 6,000 a second, a cold log, 180 hosts | running | 22,855 in 5 s | not recorded; 19 s |
| The same, directly afterwards | stopped for up to 1.5 s at a time | 144,587 | 30 s; 31.5 s |
| The same, once the backlog had gone | stopped for up to 6 s | none | 4.2 s; 9.3 s |
| eafa5968, 2,000 a second, 36 hosts with 720 guards, still behind from its cold start | stopped for up to 1.5 s | none | 5.8 s, falling to 0.2; 10.6 s |
| The same, twice | stopped for up to 7 s | none of 80,000 | 0.27 s; 4.7 s |

So the failures followed **the log's lack of CPU,** and began before any host was slow. On one machine, saturated hosts take the log's cores. Stopped hosts cost nothing of the kind:
the leader's core spent 68 µs on a revoke with them, and 86 just before, when its code was less warm.

## Causes
1. **The client refused them unsent,** at its limit of 60,000 that await acceptance. That is right, but it said only "this client has 65138 revokes open".
2. **The client gave up on accepted revokes.** Its patience of 30 s ran from the call. One that had queued for 29 s was given up a second after its acceptance, before any silent host could be fenced.
3. **The benchmark stopped waiting** 10 s after its last revoke, and called the rest never complete.

## Fix
- An accepted revoke waits at least 10 s for its receipt, or the whole patience again if that is shorter. Starting the patience anew would have been simpler, but doubles the longest wait of every command.
  Waiting for ever would leave a caller hanging while the log is lost. So a caller can still be told to fetch its receipt later, and is given its id.
- A refusal says that the revoke was not sent, and whether the log or the receipts are behind.
- The benchmark waits until the client has settled every revoke, and prints `never_accepted` and `failures` in its joined report.

## Tests
`ClientBacklogTest` has the late acceptance and both refusals. `LateReceiptsTest` holds back 75,000 receipts, which is more than a node lets wait and more than a client lets be unaccepted.
Every later revoke is accepted meanwhile, and each gets its receipt. That held before the fix too.

## What is left
A cold log on too few cores accepted 250 revokes a second under that backlog, and several thousand once it had gone. That was 04dc6709, and I did not repeat it at that rate on later code.
