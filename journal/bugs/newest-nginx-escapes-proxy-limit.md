# A default nginx was not known as a proxy

## Who found it
A model, by reading, and then a model tester on real processes.

## How it showed
Behind nginx 1.31.1 with only `proxy_pass`, a stalled reader got all of 3 MiB from 6 s after the receipt.

## Cause
The limit of 1 MiB applied only to requests that showed a proxy. Since 1.29.7, nginx's show nothing.

## Fix
A proxy is assumed. A deployment lifts the limit with `ExportServer.direct()`, the sidecar's `--direct` or
`fenceline.web.direct`. The guess from HTTP/1.0 is gone. The four headers that name a proxy stay, since they can only
contradict a wrong declaration. One more header would have mended this nginx and not the next proxy.

## Test
`ProxyIT.aProxyThatIsNotKnownToBeBoundedGetsNoLargeDownload` now also sends a request with no sign of a proxy. `ProgramsIT` has the same for Spring. Neither was run on
0.6.0. In the tester's script the readers got 919,455 and 796,331 bytes, which is within the limit.

## Cost
A service whose readers connect directly must say so when it is upgraded, or its responses of over 1 MiB fail.
