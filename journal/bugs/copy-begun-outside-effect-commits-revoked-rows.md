# A COPY that began outside an effect committed a revoked patient's rows

## Who found it
An independent tester, a model.

## How it showed
A `COPY` in auto-commit mode was begun in an exempt scope. An effect wrote to it, its patient was revoked, and the row
was committed 5 s after the receipt.

## Cause
Only a `COPY` that an effect begins gets a transaction, and any other commits at its end.

## Fix
An effect's write to a `COPY` that has no transaction is refused, and the error names the two remedies.

## Test
`PlainConnectionsIT.anEffectAddsNothingToACopyThatWouldCommitItself`, which failed before.
