# When exported bytes have left

## The problem
`write` returns when the kernel has the bytes, and a slow reader can collect them long after a receipt says
"stopped". A throwaway script on loopback filled a socket (4,243,968 bytes written, `SIOCOUTQ` 4,130,816),
signalled the sender, and then let the reader read.

| sender | default close | `SO_LINGER` 0 |
| --- | --- | --- |
| frozen | all | all |
| killed | all | 113,152 |
| frozen, then killed | all | 128,512 |

So neither the kill timer nor the socket option is enough alone, and together they work with no help from the
process. What is left is what the reader's kernel already held.

## The choice
Set `SO_LINGER` 0 before the first guarded byte, keep permits open until `SIOCOUTQ` is 0, and reset on an abort.
Waiting for an empty queue after every chunk would cost a round trip each, so one permit covers all chunks
under its tickets, and a response with many grants drains only when 256 tickets are open.

That needs the descriptor, which servlet containers and the JDK's server do not give out, so exports have a small
server on Netty's epoll transport. A wrapper around any `OutputStream` would have been easier to adopt, and unsafe.

Two details came from asking what else could hold a permit open. The reset starts at the head of Netty's pipeline,
because a TLS close waits for the slow reader. And the event loop closes the permits, not the writer, which may be
stuck on its database: otherwise a healthy process would be killed.

With the option taken out, 5 of `ExportIT`'s 9 tests fail, and the reader gets 3,965,017 bytes after the receipt.
With the wait for the queue taken out, one fails.

## When SIGKILL is not enough
An exporter whose GC log was on a frozen file system kept one thread in state D, and so kept its sockets: 2.8 MB were read
from T+8 s. Somebody else has to hold the socket.

| holder of the copy | verdict |
| --- | --- |
| The agent | A copy also keeps a socket open that its owner's death would have reset, so a frozen agent would make things worse. It would need a kill timer, and its death stalls the whole host |
| **A small process with its own kill timer, started on first use** | Kept. If it freezes it dies before any deadline, and the owners lend their sockets to the next one |

The deadline travels as a timerfd, since the two processes may be in different time namespaces. `StuckExporterIT` stalls a real
ext4 image, and also freezes and kills the watchdog.

## One patient in a bulk export
Any revoke of a ticket in the send queue reset the connection, so one patient ended the export of 10,000. TCP cannot take bytes
out of the middle of a queue, so the records must not be there: `writeAll` now reads the peer's window from `TCP_INFO` and sends only
what fits.

- The first rule, "send when one record fits", never stopped for a stalled reader. 10,000 rows of 1 KB trickled in over 460 s,
  which is one for each delayed ACK. Our reading is that Linux rounds a nearly closed window up after each small write. Waiting for 16 KB of
  room ended it, and the test class takes 6 s.
- The count of records left out went into a trailer at first. Java's own `HttpClient` fails an assertion on any trailer, so one is sent only
  on `TE: trailers`, and NDJSON gets a last line.
- A reader resumes after a record's hash. An offset would pass over valid records once revoked ones before it had been purged.

## Behind nginx
A default nginx spooled a 50 MB download to disk and finished it 12 s after the receipt. With `X-Accel-Buffering: no` the reader gets 5.5 MB more,
from the socket buffers of nginx and its own, and then an error. Those bytes were acknowledged, so no sender can recall them; the docs
lead with the layouts that have no such hop. nginx speaks HTTP/1.0 upstream, where only a reset marks a body as cut short, so such a
connection has `SO_LINGER` 0 from its first byte to its last.

## Other languages
A "may I?" call over a local socket is what most people would ask for, and cannot keep the deadline for a caller
that freezes, so the sidecar has none. Its proxy checks after the service has answered, under tickets that the
response names. Checking the request's ticket first would have let a new grant read data of the old epoch.

The first proxy waited for each 16 KB write before reading on, and passed 58 MB/s of a Node service's 228 MB/s.
It now gathers what has arrived and writes ahead by up to 512 KB, and passes about four fifths.
