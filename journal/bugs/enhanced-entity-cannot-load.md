# An entity that Hibernate had enhanced could not be loaded

## Who found it
A fixer, a model, who tried a model tester's lead that dirty tracking might miss `carry`.

## How it showed
The first load threw `NoSuchMethodError` for `$$_hibernate_read_carried`.

## Cause
The enhancer ignores the modifier `transient`, and took the private fields of `GuardedEntity` for mapped ones.

## Fix
They are marked `@Transient`, at no cost.

## Test
`EnhancedEntityTest` was written after the fix. On the running system under Boot 4.2, enhanced entities then stored
their tickets in six of six cases, also with `@DynamicUpdate` and with no change but `carry`. So the lead was wrong.

## Other leads of that tester
- Under Envers, the commit fails with `FL003` and a remedy, because the audit table has no tickets. Nothing is copied.
- What a plain `INSERT ... RETURNING` gives comes under no ticket. That was left, from reading: the values follow from
  parameters that the work already holds, and Hibernate fetches generated ids in this way, so each new row would become
  a source of the next.
- `@BatchSize` across parts, and a kill under load, were not tried.
