# A proxy delivers a download after its receipt

## Who found it

A fixer, a model, who listed it as a known issue.

## How it showed

Behind nginx with its default settings, a slow reader got buffered bytes after the receipt.

## Cause

The proxy acknowledges bytes that then wait in its own send queue.

## Fix

None is possible from the sender's side. Until the proxy's queue is full, a reader that has stalled looks the same as
one that has taken everything, so no pacing and no wait can tell them apart. A reset from upstream makes nginx close the
reader's connection in order, which sends the queue. Only the proxy's own settings discard it, and docs/exports.md gives
those.

A prototype sent 512 KiB through a default nginx, as 8 KiB every 50 ms. The sender's queue was empty before each next
write, whether the reader took everything or nothing, so it had nothing to wait for. It then ended the response with a
reset, or with a broken chunk and a reset. Either way, the stalled reader got 402,407 more bytes afterwards.

So it is only narrowed. An export or a sidecar gives a proxy at most 1 MiB, unless the proxy says that its buffers are
bounded. A limit of 64 KiB would have refused ordinary searches. Spring's responses have no limit, since most services
stand behind an ingress, and a cloud's balancer may be unable to add the header.

## Test

`ProxyIT.aDefaultNginxDeliversNothingAfterTheReceipt` is an expected failure.

## Since then
Spring's responses have the same limit. A limit of 0 would close the bug for proxies that show themselves, by refusing every response behind an ordinary ingress. Nothing closes it for a proxy that does not.

A proxy is [now assumed](newest-nginx-escapes-proxy-limit.md), so the limit also holds for one that does not show itself.
