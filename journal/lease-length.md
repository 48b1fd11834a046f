# The lease's length, and the lead for aborts

## The problem
A longer lease rides out a longer outage, and makes a receipt wait longer for a dead host. Part of it, the abort
lead, is set aside so that an effect can be stopped before the kernel ends its process.

## Lease length
One run each of 40 components on one 8-core VM, which was short of CPU, with a 600 ms lead. The faults were a
killed leader, a paused leader, the log cut off for 1.5 s and a host cut off for 7 s.

| lease | valid jobs refused | slowest receipt |
| --- | --- | --- |
| 2.0 s | 63 | 3.7 s |
| 2.5 s | 38 | 4.3 s |
| 3.5 s | 11 | 4.5 s |

The slowest receipts of the first two rows are above their fence waits (2.6 and 3.2 s), so there they measure the
starved machine and not the lease. **3.5 s stays**: refusals stop work, and a receipt that is a second later does not.

## The abort lead was too short
At 600 ms, with aborts that take 300 ms, the small fault runs and one at 4,000 processes killed no healthy worker.
A second at that size killed 175 on two hosts when the log and the sink were cut off together. On each, 250
processes began to abort in the same instant, on machines that were losing CPU time to other tenants. The likely
cause is that first use of the abort path, cold in every process, took more than the spare 300 ms.

The lead is now 1 s. It costs 400 ms of ride-through, which leaves about 2 s. Leases under 2 s, which would
have no room for an effect, are refused.

With it, the same faults at 4,000 processes killed only the 120 workers that had been frozen inside effects. That is one
run, on other machines and with 3 million grants, so it supports the guess and does not prove it.
