# T10: a migration as a replica drops the protection

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
With `session_replication_role = replica`, the tables stayed plain after the commit.

## Cause
The trigger that ends a migration did not fire.

## Fix
It is enabled always.

## Test
`MigrationsIT.aMigrationThatTurnsTriggersOffIsEndedToo`. It failed on 0.3.0, and passes now. The finder's script now
holds, with the tables that have no tickets declared.
