# Text that was cached before its flush had no tickets

## Who found it

An independent tester, a model.

## How it showed

A `@CachePut` method saved an `EncryptedText` in a transaction and returned the text. The entry was served 6 s after the
receipt.

## Cause

The work heard of those tickets only at the flush.

## Fix

`EncryptedText.of` tells the work at once. Reading the code showed three more gaps of the kind, which are closed but
have no test of their own. A hit did not pass on the tickets of what had been saved. An entry made in a transaction on
the starting thread ignored that transaction's tickets. And that thread went on filling caches after a transaction or an
effect had given it data.

## Test

The way `unflushed` of `WardIT.aKeptValueThatNoQueryHasReadEndsWithItsGrant` failed with the starter of 0.5.0, under
both versions of Boot. The tester's script now holds.

## Cost

It was not measured.
