# Limits on the API's memory

## The problem
The API counted requests and not bytes. Twenty call streams that never read ended a leader with a 1 GiB heap, and so did
concurrent 8 MiB bodies on 512 MB. A stream was paused when its replies backed up, but only after the event loop's turn, and one turn reads up to a
megabyte: 87,000 short bad lines, each answered with 250 bytes. A body that was one long text took several times its size to parse.

## Options, weighed on paper
| option | verdict |
| --- | --- |
| A fixed cap for each connection | Times 16,384 connections it is no bound, or else too small for a full receipt |
| One budget, and cut off the connection that holds most | A sound reader of one large reply is the first to go |
| One budget, first come first served | One token shuts all others out |
| **A token may take more while it holds less than is free** | Built. It needs no count of tokens, and a newcomer finds room |

Replies get further than new work (up to twice what is free), or a share that is full of open calls could not be emptied.
Batches have a budget of their own, so that a token's bulk job cannot refuse its single revokes. Refusals and public pages belong to no token and cannot be
refused in turn, and probes must never be, so there the oldest unread one loses its connection.

## Result
100 streams that never read, on a 1 GiB heap: all are cut off and the leader lives, at 1.0 GB resident (load 30 on 32 cores). 32 callers with 8 MiB bodies on 512 MB: refused, and it lives.

## What is still estimated
A call's objects are charged at a flat 2 or 4 KiB, and a paused HTTP/2 stream at its 1 MiB window. Vert.x keeps an object for each frame
that it queues, so a window full of frames of a few bytes costs more than it is charged.

## What failed
Pausing a request that had already ended throws in Vert.x. The overload test, whose replies outlast its body, hung on that.

## Every limit, beside a bystander
`LimitsIT` takes one token to each stated limit and past it on 1 GiB heaps, and then has the nodes replay it all. Its first runs
found no fault in the nodes, but two limits that its author did not know: 4 MiB of names in a request, and the grants that a request may go through.
It leaves out 2 billion grants, 65,536 waits (`BuffersTest` has their bytes) and 10,000 components on a host.

`GrowthBench` times each path with 1,000 and with 10,000 items: three nodes, one agent, the median of 7, load 41 on 32 cores. None grows faster than its job.

| path | 1,000 (ms) | 10,000 (ms) | ratio |
| --- | --- | --- | --- |
| grant a batch | 12 | 40 | 3.4 |
| look a batch up | 8 | 32 | 3.9 |
| preview a batch | 8 | 26 | 3.4 |
| revoke a batch | 12 | 33 | 2.9 |
| sum it up | 7 | 15 | 2.1 |
| search, a page of a tenth | 8 | 21 | 2.6 |
| revoke singly, all at once | 60 | 518 | 8.6 |
| revoke their app | 7 | 7 | 1.1 |
| grant, each to a new app | 16 | 94 | 5.9 |
| grant to one patient | 10 | 35 | 3.4 |
| list the patient | 7 | 25 | 3.3 |
| look the patient's up | 8 | 32 | 4.1 |
| revoke them in a batch | 13 | 35 | 2.7 |
| revoke the patient | 8 | 11 | 1.5 |
