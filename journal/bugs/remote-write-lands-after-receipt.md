# A write to a remote store lands after the receipt

## Who found it
A reviewer, a model, who read the manual.

## How it showed
An effect sent its bytes to a server, whose machine acknowledged them. The server read them after the receipt. A network
file system was not tried. Its client in the kernel sends cached pages later still, even if their writer has died.

## Cause
A direct effect ends with its process, but the write goes on elsewhere.

## Why no fix is possible
Pause the server just after its last check of a request. Nothing that the sender does can reach it, and it stores the
bytes when it goes on. The receipt could only wait for its answer, and would then have no deadline. A signed request
that expires, or a sync under the permit, makes the window smaller but leaves that pause.

The guard cannot refuse such writes either, because it cannot tell an object store from any other peer. It could tell a
network file system by its type, and could sync or refuse there. That part was not tried.

The manual now says that a safe client is no safe server, and asks for encrypted values in such stores. A late copy of
one of those cannot be opened.

## Test
`OpenBugsIT.storeThatIsSlowGetsNothingAfterTheReceipt` is an expected failure.
