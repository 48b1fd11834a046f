# P24: a cache's hit tied a row to another patient

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

Bob's rows gained Ann's ticket from a cached code name that her job had first looked up, and were purged with her
revoke.

## Cause

An entry had all the tickets of the work that filled it, and a hit passed them on as an exact source.

## Fix

An entry keeps them all for eviction, and passes on only what was read between its miss and its put. What may or may not
be in a value is a guess, and a write that would need it fails. See [exact-sources.md](../exact-sources.md).

## Test

`JobsIT.aCacheHitPassesOnOnlyWhatWasReadForIt`. It failed on 0.3.0 under both versions of Boot, and passes now. The
tester's script, rerun under Boot 4, exits with 0.

## Cost

A write that may be made from a session's attribute, or from a value that the application put into a cache itself, may
now have to state its tickets.
