# F6: links led past the sidecar

## Who found it
An independent tester, a model, who worked from public bug reports.

## How it showed
A paging link named the service's own port, where a local reader got revoked data.

## Cause
The proxy dropped `Host`.

## Fix
It passes `Host` on, which also serves services that do not read `Forwarded`.

## Test
`ProxyIT.theServiceLearnsTheAddressThatTheReaderUsed` failed with the jar of 0.3.0. Its script then exited with 0.

## Cost
A service that checks host names must allow its readers' one.
