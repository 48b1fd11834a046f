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
