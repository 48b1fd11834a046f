# A census in `@PostConstruct` counts nothing

## Who found it

A model that tested the running system.

## How it showed

A one-off rotation got a valid, empty census, and ten live letters lost their key.

## Cause

The bean found its columns only after all singletons had been made. Until then, "not known yet" looked like "none".

## Fix

`census`, `rewrite` and `purge` now throw until the columns are known. A lead of the same kind was that a census read
only the current target of a routing data source. It now reads every target. Hibernate cannot list its tenants, so there
`census()` fails, and `census(tenants)` takes their names.

## Test

`KeyRotationIT.aCensusFailsUntilItKnowsTheColumns` and `aCensusCountsEveryTargetOfARouter`. On the starter of 0.5.0,
that class already fails in its shared set-up, so this method was not seen to fail by itself. The tester's script fails
without the fix and holds with it. No test covers Hibernate's tenants.

## Cost and what is left

A router that makes its targets on demand, or a pool that switches `search_path`, is still counted only where the
calling thread leads. The purger's thread likewise reaches only the default target.
