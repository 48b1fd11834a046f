# A shared cache gave Ann's letter to a request for Bob's

## Who found it

An independent tester, a model.

## How it showed

The keys were records whose `toString` masks a number, or the number 17 and the text "17".

## Cause

The key in Valkey was a digest of `toString` alone.

## Fix

The encrypted entry now ends with the classes and fields of its key, and a hit compares them. Keys need not be
`Serializable`.

## Test

`EncryptedColumnsIT.aSharedCacheTellsApartKeysThatPrintAlike` failed with the starter of 0.5.0, under both versions of
Boot. The tester's script now holds.

## Wrong guesses and failed fixes

Putting the fields in the digest was dropped. Equal keys can differ in a field, such as a cached hash, so an eviction
could miss its entry. So would the evictions of instances that have yet to be upgraded.

## Cost

Entries of earlier releases are misses once. Keys that print alike push each other out. Each hit serializes its key,
which was not measured.
