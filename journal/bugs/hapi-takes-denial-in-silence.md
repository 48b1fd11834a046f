# HAPI took a denial with no warning while access stayed live

## Who found it
A model tester, on release 0.5.0.

## How it showed
A new denial lost to a permit by a slow clock, a transaction dropped every warning, and a withdrawal with a `purpose`
ended nothing.

## Cause
No first version was doubted. An entry's own response is never sent. An unreadable withdrawal became a deletion with no
patient.

## Fix
Every new denial that was written after the permit that it loses to is named. The header goes on the servlet's response.
An unreadable withdrawal warns, and holds the grants by other means that it may cover.

## Test
`IncompleteKnowledgeIT.aNewDenialIsNamedIfItLosesToAPermitThatWasWrittenBeforeIt`,
`HapiJpaIT.aWithdrawalThatCannotBeReadHoldsAGrantByOtherMeans` and `WriteTest`. The first and the last failed on the jar
of 0.5.0, and the second was not run on it. The tester's script now holds.

## Cost
The denial that loses by its date only warns. An import that stamps old denials and their later permits alike names each
such denial once.
