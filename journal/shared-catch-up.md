# Ten minutes of revokes for 4,000 hosts in a second

## The problem
After ten minutes of a breach day, each of 4,000 agents lacks 400,000 revokes, and 99% of guards are to work within 1 s.
[The last attempt](mass-return.md) took 8.7 s, and put that down to the network. Its benchmark also flattered: it revoked 400,000 of
500,000 grants, which any encoding packs well. With a table of 10 million grants, skewed keys and every answer checked, the same code took **11.2 s**.

**The guess was wrong.** A node's link carried 835 MB/s of plain TCP, and the node sent 129. Four things were in the way, each hiding the next: the
window, the bytes, the hosts' cache misses, and code that ran for the first time.

## Each step
4,000 agents and 40,000 guards on eight-core VMs, with a cut of 15 to 20 s and 400,000 revokes sent in bulk meanwhile. One run each, and the
VMs lost up to a fifth of their time to other tenants.

| | host machines | 99% work after, direct | with a relay on each machine |
| --- | --- | --- | --- |
| gaps as varints, 16 MB window (67e05b4) | 16 | 11.2 s | |
| packed blocks, and relays (e647084) | 16 | | 5.4 s |
| cells raised in batches (50a8cdc) | 32 | 4.5 s | 2.1 s, for 320,000 revokes |
| the same with a 200 MB window | 32 | 2.4 s | |
| blocks encoded beforehand, a rehearsal, a 64 MB window (4a31d75, but dialling every 200 ms) | 32 | 2.5 s | 1.7 s |
| the same with 2 million grants | 32 | | 1.6 s |
| fewer wake-ups, the first lease out of turn (17b3e69), on calmer VMs | 64 | 1.06 s, for about 300,000 revokes | 0.66 s |
| the same, with a real cut of ten minutes and no bulk | 64 | | **0.56 s** |

The last step doubled the machines and changed the VMs as well as the code, and **the machines are probably most of it**. A real fleet has a machine for each agent.
Relays stay: they are what brings ten minutes inside 1 s, and the nodes then send 12 to 21 MB/s where they sent 287. Direct stays too, as the default and the
fallback. It does a 60 s cut in 0.40 s; the code before this work took 1.44 s, on 16 machines.

A cold start did not gain: 8.8 s, against 7.6 s before with a table a quarter of the size. Most of it is starting 250 agents in one process.

## Serving before catching up
Rejected on paper. A filter that lets a host serve the grants it is sure of needs 6.6 bits a revoke for 1% of false alarms, against 9.5 for the
exact answer. Fetching pages as jobs touch them makes every job a remote lookup in the second when the log is busiest, and
puts a third state into the guard's check.

## Bytes
Bytes for each change, computed for uniform cells among 100 million grants, all at one epoch:

| changes in a block | varint gaps and epochs | Roaring bitmap | deflated bytes of the gaps | Rice code | least possible |
| --- | --- | --- | --- | --- | --- |
| 4,096 | 3.51 | 4.77 | 2.07 | 2.01 | 2.00 |
| 65,536 | 2.92 | 2.19 | 1.59 | **1.51** | 1.50 |
| 400,000 | 2.60 | 2.03 | 1.25 | 1.19 | 1.18 |

Deflate is nearly as small and is in the JDK, but was not timed. A Rice code for each epoch lets the agent check a run's range before it writes a cell, and
the same bytes come from every node and release, which relays need. One block for the whole outage would save a fifth. But sorting it would
hold the core's thread for tens of milliseconds, and it could not be encoded beforehand. Whole tables use the same code.

## Relays
[The first relays](large-fleet.md#relays) forwarded each agent's TLS, shared nothing, and were removed.

| design | outcome |
| --- | --- |
| A relay that follows the log and feeds agents itself | On paper: it could drop a revoke, so it must be trusted like a node |
| Agents that pass blocks to each other | On paper: no process to run, but every host must listen and be found, and a handshake for each peer |
| A cache that fetches blocks from the log | On paper: its own handshake queues behind 4,000 others, and all its agents wait for that |
| **A cache that its agents fill,** with blocks named by hash | Built. It needs no link to the log, and its agents' connections stay up through the cut |

The hash is resolved below the agent's core, which sees the messages that it would have had without a relay. So the safety argument and the
simulator are unchanged, and the simulator does not cover relays. Their first run took 5.4 s with the log nearly idle: the hosts were the limit.

The independent check found two faults within minutes. A relay that kept saying "I lack it" made its agent fetch until the node hung up, and
the agent then trusted the relay afresh: **the host never returned**, and the log served 162,000 fetches in 19 s. And 50 ms of patience for each
parcel let a dripping relay hold a table for 23 s. Now a relay gets one answer for each question, a parcel is fetched once, and the patience is 10 ms (b376804).

## The hosts
250 tables of 10 million grants on 8 cores, taking 400,000 changes each, in a fresh JVM; the first time, and the third:

| | ns a change |
| --- | --- |
| one cell at a time | 146, 125 |
| 256 read, then written | 49, 37 |
| the same, decoded as it goes | 54, 30 |
| one table of 100 million grants, before and after | 363, 248; then 173, 60 |

So a real host needs about 70 ms, and a machine with 125 agents needs that 125 times. Memory traffic was the next suspect, but a table a fifth of the
size changed nothing. A profile showed uncompiled frames and 167 deoptimisations, since the live feed only ever raises one cell; hence the rehearsal. It
went in together with three other changes, so its own gain is not known. Neither is that of waking guards less, or of sending the first lease out of turn (8e775dc).

Dialling every 200 ms broke the test's limit of four dials a second for a cut-off agent, so the gap is 240.

## Batches that outrun the fleet
The same bytes limit a healthy fleet: over about 18,000 revokes a second cost 4,000 agents their leases, and the manual only warned of it. A fixed
rate would be wrong for every other network, so the leader watches what the hosts report, and holds large batches while they have 10 million revokes unreported between them.
Each host counts for 100,000 at most, so a few slow ones hold nothing up. In one run at size, 40,000 revokes a second reached a
serving fleet for 2 s: no guard stopped, and single revokes were complete within 402 ms. A longer or faster flood was tried only in the unit test.
