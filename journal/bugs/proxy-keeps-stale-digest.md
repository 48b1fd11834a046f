# The proxy kept the digest of bytes that it had changed

## Who found it
A tester, a model, who listed it as a lead.

## How it showed
A `per-line` response lost its tickets and its revoked lines, and kept the service's `Content-Digest`. A reader that
checks it would reject valid data, and the digest was made from revoked records too.

## Cause
Only the length, the coding and the ranges were known to describe the service's bytes.

## Fix
Digests, signatures and the `ETag` are left out of such a response too.

## Test
`ProxyIT.linesComeWithoutTheChecksumsOfTheServicesBytes` failed without the fix.
