# A Spring response gave a proxy any number of bytes

## Who found it

A model, by reading the journal.

## How it showed

A request with a `Via` header got a guarded body of 2 MB, which a proxy could go on delivering after the receipt.

## Cause

Only the export server had the limit.

## Fix

`ProxyLimit` moved to the shared library, and the starter applies it from a response's first ticket on. Tomcat's
`RemoteIpValve` removes `X-Forwarded-For`, so a changed remote address counts as that header. The first MiB can still
arrive late.

## Test

`WardIT.aProxyGetsAtMostAMebibyteOfGuardedData` failed with the starter of 0.5.0, under both versions of Boot. It sends
the headers itself, and runs no proxy.

## Cost

Behind a proxy that does not say that it is bounded, long responses and streams of events are now cut. Text is encoded
twice in order to count it, which was not measured.
