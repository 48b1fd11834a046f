# D2: a rebuilt table is left unprotected

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A migration that made a table with `LIKE`, copied, dropped and renamed committed, and a running service returned revoked
rows.

## Cause
The commit protected only the tables that `begin_migration` had opened.

## Fix
`begin_migration` records the tables that exist. The commit also protects each new one with required tickets, and any
that has taken an opened table's name, or fails.

## Test
`MigrationsIT.aTableThatIsRebuiltIsProtected` and `aCopyThatCannotBeProtectedIsRefused`. It failed on 0.3.0, and passes
now. The finder's script now holds.
