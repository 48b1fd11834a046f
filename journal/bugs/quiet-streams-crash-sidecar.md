# F5: quiet streams crashed the sidecar

## Who found it
An independent tester, a model, who worked from public bug reports.

## How it showed
Readers left a quiet event stream one at a time, and the sidecar ran out of memory after about 1,650.

## Cause
Each handler waited in a read with a buffer of 256 kB, and nothing closed the service's body.

## Fix
The proxy closes the body when the reader leaves. The buffer starts at 8 kB.

## Test
`ProxyIT.aQuietStreamIsLetGoWhenItsReaderLeaves` failed with the jar of 0.3.0. Its script then exited with 0.
