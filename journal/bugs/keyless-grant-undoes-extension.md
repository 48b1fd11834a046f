# A late grant without a key undid an extension

## Who found it

A model that read the code and the manual of 0.5.0.

## How it showed

A request with an end, sent again after that end had been extended, moved it back. The grant would then end early.

## Cause

Any earlier end counts, and without a key a late copy looks like a new request.

## Fix

The ledger remembers which ways each grant's end has moved in its epoch. It refuses a request without a key that could
undo such a move, and names the remedy.

A hold that is repeated without a key is still placed twice. Merging equal holds would let one caller's lift free
another's hold, which is worse.

## Test

`RepeatedCallsTest`.

## Wrong turns

Requiring a key with every end was rejected, since it would refuse the many requests that can do no harm.

## Cost

Each move of an end writes one more row, which ages as keys do. That was not measured.
