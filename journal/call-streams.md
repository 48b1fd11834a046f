# Single calls as lines of one request

## The problem
In `full-everything`, about 1% of acceptances took 2.7 to 4.6 s. That began when a host's delayed traffic was released, so
the release was blamed. A small drill with the same delay showed nothing.

The series of three full runs told otherwise. The trouble began a second *before* the release in two, and seven seconds before it
in the third. Each time it began as the 250 components of a host that had been killed came back. A receipt lists up to 256
fenced components, which is 40 kB, so 667 receipts a second are 27 MB of JSON, on the threads and the connection that also
carry acceptances. Pausing 250 of 260 components on one machine gave the same picture: a p99 of 7.2 s to acceptance.
The full runs' receipts were not kept, so that they were that large is inferred.

A request also cost too much [when CPU was short](starved-nodes.md).

## Options
| option | verdict |
| --- | --- |
| A shorter list | It changes the receipt's format, and what verifiers check |
| Compress replies | It saves the bytes, but not the writing and parsing |
| Fetch large receipts on the bulk lane | Acceptances are safe, and receipts still take seconds |
| Have the client merge waiting revokes into one request | It needs a small window, and so adds latency when all is well |
| **One request that stays open, with a line for each call** | Built. The others were weighed on paper |

A stream has an order, so a receipt can carry only the change to the last list. Whatever a turn of the event loop writes
leaves as one frame, with no window to tune. The token's MAC is checked once; its withdrawal, its role and the node's touch
with a leader are checked for each line, which then goes to the same handler as a request would.

A line is a number, a word and then the usual JSON. Wrapping it all in JSON would have needed a second strict reader, and a
body that failed to parse could not have been answered by its number.

Probes of five nodes every 50 ms would now have been most of the requests, so they run at that pace only while no call succeeds.

## Result
With 250 components paused, the p99 to acceptance was 44 and 81 ms, against 7,172. With the quick compiler alone, the API's
thread took 26% of a core against 37%, and the client's 24% against 31%: less of a gain than expected, since wake-ups, TLS and
the receipt's JSON remain.

## What failed
A caller that never read its HTTP/1.1 stream stopped being read, as meant, but was never cut off, since closing waits for the
queued reply. A caller with a plain request for each revoke still gets 40 kB receipts.
