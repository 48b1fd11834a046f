# Q2: a repeated key is refused as too large

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

A batch just within the limit was accepted, and a patient gained a grant. The repeat got 413, so the command split it
under new keys, and revoked the new consent.

## Cause

The cost was checked before the key, on the leader and in the ledger.

## Fix

A known key is answered whatever the request would cost. Live grants are counted up to twice the limit, and beyond that
`live_again_checked` says how far. The command then previews the rest.

## Test

`RepeatedCallsTest`. It fails on the jars of 0.3.0. The tester's script now exits with 0.
