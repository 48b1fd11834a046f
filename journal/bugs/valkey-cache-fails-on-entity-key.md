# A shared cache failed if its key was an entity

## Who found it
An independent tester, a model. The fix of [keys that print alike](valkey-cache-mixes-up-keys.md) caused it.

## How it showed
A `@Cacheable` method threw at each call if its argument had a lazy collection or a transient logger.

## Cause
The key's state was found by following every field, which loaded collections and led from a logger into the whole heap.

## Fix
An unchanged collection or an unloaded proxy of Hibernate's counts by its name and id. Transient fields are left out,
unless their class serializes itself. A key that cannot be written whole is not cached. That includes one with an
`EncryptedText`, whose value is transient, so that two of them would otherwise have been taken for one.

## Test
`CacheKeysTest` was not run without the fix. The tester's script failed before, and now holds. The cost was not measured.
