# Loading 100 million grants

## The problem
Loading `full-storm`'s grants into five machines took 277 to 334 s, and 182 s once. A load must also not hold up
revokes or renewals, which share the log and the apply thread with it.

## First guess: admission
Two batches of 10,000 fitted in flight. The rest were refused, waited 50 ms or more, and were sent and parsed again. Simply
admitting more would put more work in front of each revoke. So batches now wait at the leader, outside the log (3733968):
four go in at a time, and only one until a second has passed without a revoke. Entries are decoded off the apply thread,
and followers build no answers.

On one machine that and a [heap goal](heap-growth.md) nearly doubled the rate ([figures](ledger-storage.md#the-whole-path)). On five machines it stayed at
about 300,000 a second, with no thread busy. So admission had not been the limit there.

## Second guess: a window
With 20 ms added to the round trip between three nodes on one machine, a load ran at 345,000 a second (at 5bce646). No window of
the log could then be the limit at 2 ms.

## Bytes
The leader was sending 38 MB a second through a user-space tunnel. On paper a grant cost it 155 bytes: 29 to each of four
followers, and a ticket of 39.

| option | verdict |
| --- | --- |
| Compress each entry once | Not built. It changes the stored format, an older follower would stop in a rolling upgrade, and the apply thread would do the work |
| **Deflate large appends on each link** | Built. Each frame says that its sender can inflate, so older nodes are sent what they always were |
| **The drill fetches no tickets** | Built. It looks up both ends of each batch and one grant of each app |

With both (5bce646), five machines loaded 25 million grants in 31 s, in one run. The two were not measured apart.

## Revokes during a load
A load still delays them. With three nodes, a loader and 667 revokes a second all on 8 cores, a complete receipt's p99 was 508 ms
at 1a87701 and 287 ms after these changes, with medians of 209 and 125 (one run each). Those cores were saturated; it was not measured on
separate machines. A revoke can still wait for one whole batch to be applied, about 8 ms.

## What it costs
On loopback there is nothing to save, and loading fell from 663,000-753,000 a second to 573,000-641,000; deflating is the likely cause,
though other changes came between. A revoke that follows a batch down a link waits while it is deflated. And the size of a
compressed frame says something about the names in it, to someone who can both watch the link and put names of their own
into the same frame; frames under 64 KiB are never compressed.
