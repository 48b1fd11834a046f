# Another tenant's export revoked a replaced grant

## Who found it
A model tester, on the fixes for release 0.6.1. It was never released.

## How it showed
A grant of the tenant south was held for a partial file. An export of the tenant north, loaded with no option, revoked
it.

## Cause
My fix for [a deletion that stayed held](deletion-on-incomplete-page-stays-held.md) let any unfiltered export settle
every patient's hold. I had thought of several sources, and dismissed them because the manual asks for whole exports.
But a link does not show that it covers one tenant.

## Fix
That now needs both `--whole` and `--exported`, and settles only a hold for a deletion. A withdrawn Consent would be in
its own server's export, so lacking it proves nothing.

## Test
`ExportProofIT.anotherTenantsExportSettlesNoHold`. I did not run it on the faulty commit.

## What is left
An operator who calls one tenant's export whole still settles another tenant's deletions.
