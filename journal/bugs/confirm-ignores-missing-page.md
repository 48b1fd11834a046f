# `recover confirm` trusted an export that lacked a page

## Who found it
A model tester, on release 0.5.0.

## How it showed
The denial was on the missing page, and the revoked ticket worked again.

## Cause
Only loads asked whether pages were missing.

## Fix
It refuses such an export before it sends anything.

## Test
`UnbrokenPermitsTest.anExportThatLacksAPageIsRefused`. I saw the failure on the jar of 0.5.0. The tester's script now
holds.

## Cost
None is known.
