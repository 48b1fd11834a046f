# An old caller cannot close a connector's hold on upgraded nodes

## Who found it

A tester, a model, who read [the fix of late grants](late-grant-closes-newer-hold.md).

## How it showed

After the nodes' upgrade, the command of 0.5.0 got 409 for a new consent that met a connector's hold, or a ticket that
stayed held.

## Cause

A request now closes only a hold that it names, and old callers name none.

## Fix

The first answer was an upgrade step, because an old caller's new request and its late copy are the same bytes. That
overlooked the connection, whose bytes keep their order. A request that follows the caller's answer to something that
the node sent after the hold is newer than the hold. The handshake of TLS is such an exchange, and so is a ping of
HTTP/2. So each connection now knows a position of the log that its next request is newer than. A request that names no
hold closes only the holds up to there. For a later one it gets 429, after a ping or with `Connection: close`, and only
a caller that is still waiting sends it again. No clock is involved.

The first version also counted a reply of HTTP/1.1, on the guess that nobody pipelines a POST. A tester, a model, did so
within a quarter of an hour, and closed a newer hold 3 times of 3. That script now holds, and
`aPipelinedRequestIsNoNewerForFollowingAReply` has its case.

Vert.x shows a connection only after its handshake, whose last message can be delayed together with the request. So the
position is noted as the TLS engine is made.

A node cannot see a delay before the connection, as in a caller's own queue or a proxy that ends TLS. Such a request
counts as new, as it did in 0.5.0. The Java client therefore still names holds, and says so in a header that any caller
may send. The strict rule for all callers was safer in this one case, but it broke every program that followed the
manual.

A batch, or a grant with a key or an end, costs one more read of the log if it lacks that header. That was not measured.

## Test

The tester's script holds. The script of the late copies also holds with the Java client of 0.5.0, whose next two calls
then closed both holds within 0.4 s. `HoldCallsTest` delays requests in a proxy, for both versions of HTTP and for a
call stream, and failed without the fix. No test delays a handshake.
