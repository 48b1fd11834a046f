# Where a cold start's time goes

The aim was an acceptance within 4 s of starting every log node after all were killed under load. **It was not reached, and nothing was changed.**

## The measurement
Three nodes, 200,000 grants, and a client that keeps sending and retrying, on one 32-core machine with a load average of 115 to 175. Wall times there say little, so the table also has the
CPU time of the new leader up to its first acceptance. Each figure is one run.

| | to an acceptance | CPU |
| --- | --- | --- |
| 6,000 revokes a second, with the JVM's ahead-of-time cache | 10.3, 11.4 s | 11.1, 12.8 s |
| Without that cache | 8.4 s | 10.7 s |
| With only the quick compiler | 7.6 s | 9.2 s |
| With a snapshot every 4 s, and not 15 | 15.1, 6.4, 11.4 s | 13.1, 7.3, 8.4 s |
| 667 a second | 11.7, 5.5, 15.5 s | 9.5, 6.7, 11.8 s |

- Before the API answers, a node uses 5 to 6 CPU-seconds with the cache and 8.4 without. Only 1.1 to 1.4 of them are on the main thread, where reading keys had half of the samples.
- Compilers take 2 to 3.7 s in all. Replay takes 0.4 to 1.7 s of the core's thread and up to 0.7 s of the history's, depending on how old the snapshot happens to be.
- Links between the nodes, with their TLS handshakes, take 0.8 to 2.3 s.
- The start gate opens 0.4 to 1.7 s after the snapshot is loaded, and a leader is usually there 0.5 to 1.6 s later. In three runs of eleven it took 3.5 to 7.3 s, which I did not explain.

## What follows
No one part is most of it, and a ninth of the revokes hardly helps. So replay is not the main cost, which I had expected it to be. More snapshots saved about 3 CPU-seconds in two runs of three, but each flushes the stores
while revokes flow, and this machine could not show what that does to receipts. Doing without the optimising compiler would slow every later second. Neither was kept.

The shortest start seen took 6.7 CPU-seconds, which four idle cores might do within 4 s. That has not been measured, and nor has loading 100 million grants' cells.
