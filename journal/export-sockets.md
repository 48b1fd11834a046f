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

## Other languages
A "may I?" call over a local socket is what most people would ask for, and cannot keep the deadline for a caller
that freezes, so the sidecar has none. Its proxy checks after the service has answered, under tickets that the
response names. Checking the request's ticket first would have let a new grant read data of the old epoch.

The first proxy waited for each 16 KB write before reading on, and passed 58 MB/s of a Node service's 228 MB/s.
It now gathers what has arrived and writes ahead by up to 512 KB, and passes about four fifths.
