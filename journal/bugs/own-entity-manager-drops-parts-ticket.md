# A part's change in the application's own EntityManager lost its ticket

## Who found it
An independent tester, a model.

## How it showed
A job loaded a summary through an `EntityManager` of its own, and copied another grant's text into it inside
`Work.begin`. A reader got that text 6 s after its receipt. A valid change before such a part could also be refused.

## Cause
A part knew of such a context only if it loaded an entity through it, and then flushed it only at its end.

## Fix
Each thread remembers, weakly, the contexts that have loaded, merged or persisted on it. A part flushes those that are in
a transaction, at both of its ends. The context of a transaction that Spring has suspended is left out, because its
flush could take locks for which the inner transaction would then wait.

## Test
`WardIT.aPartFlushesAContextOfTheApplicationsOwnAtBothEnds` was not run without the fix. The tester's script failed
before, and now holds. Each load costs one look-up in a map, which was not measured.
