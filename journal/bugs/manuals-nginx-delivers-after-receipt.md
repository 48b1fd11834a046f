# The manual's settings for nginx delivered after the receipt

## Who found it
A model tester, on real processes.

## How it showed
A reader that had stalled for 9 s got 76 kB of a response of 80 kB. One that slowed down got 1.6 MB.

## Cause
`send_timeout` does not run once the rest of a response is in the send buffer. The settings also lifted the limit of 1 MiB, and
nothing in them bounded nginx's receive buffer.

## Fix
The manual's settings no longer lift the limit, and it says what they leave. Neither nginx 1.22.1 nor 1.31.1 was found to have a
setting for that buffer, so lifting the limit needs `tcp_rmem` in nginx's network namespace.

A throw-away server fed nginx with those settings in a network namespace of its own, once for each row. These are the bytes that
a reader got beyond its own socket's, after the server's reset or after a stall of 5 s.

| nginx | `tcp_rmem` at most | Slowed reader | Stalled, of 80 kB | Stalled, of 120 kB, 200 kB or 1 MiB |
| --- | --- | --- | --- | --- |
| 1.22.1 | the default | 490,640 | 76,028 | 0 |
| 1.31.1 | the default | 307,287 | 76,028 | 0 |
| 1.22.1 | 128 KiB | 285,244 | 76,028 | 0 |
| 1.31.1 | 128 KiB | 290,232 | 76,028 | 0 |

That server did not make the buffer grow as far as the tester's did. The short response is not fixed, and stays part of
[the proxy's leak](proxy-delivers-after-receipt.md).

## Test
The tester's script needs an endless download through the manual's settings, which the limit now refuses, so it cannot run.
`ProxyIT.theDocumentedNginxDropsWhatAStalledReaderHasNotTaken` runs with the limit, and with the header that lifts it. It does not set `tcp_rmem`.

## Cost
A long download through nginx needs a setting of the kernel.
