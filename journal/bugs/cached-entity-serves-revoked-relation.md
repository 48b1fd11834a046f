# P6: a cached entity served a revoked relation

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A lazy collection was loaded after its owner had been cached, and its revoked row was served from the cache.

## Cause

An entry's tickets are fixed at the put.

## Fix

The entry notes the lazy associations and the tickets of the entities in its value, and is a miss once any has changed.
See [exact-sources.md](../exact-sources.md).

## Test

`ChartsIT.aCachedEntityServesNoRevokedRelation`. It failed on 0.3.0 under both versions of Boot, and passes now. The
tester's script, rerun, exits with 0.

## Cost

A put walks the value once. An entry whose association is loaded outside the cached method never hits.
