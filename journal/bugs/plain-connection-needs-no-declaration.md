# An effect on a plain connection stored a copy in an undeclared table

## Who found it
The author of the declarations, a model, while listing what they left open.

## How it showed
`guard.run` inserted into a table without tickets through the driver's own connection, and the row outlived the revoke.
The same statement through a `GuardedDataSource` was refused.

## Cause
Only `GuardedCommit` called `require_declared`. The guard's own commit checked the time alone.

## Fix
`PlainCommit` calls it too if the transaction has written, and refuses if the database lacks `protect.sql`. Two cases
are the application's explicit word that there is no patient data, and pass: every statement was in an exempt scope, or
the database has no script and is a declared destination, as Spring's `jdbc.unguarded` makes it. A declared address does
not excuse a database that has the script, since one declares it just to let queries outside effects through.

## Test
`PlainConnectionsIT`: five forms of a write, and a database without the script. All six failed before.

## Cost
One more round trip for a plain commit that has written, and an upgrade step.
