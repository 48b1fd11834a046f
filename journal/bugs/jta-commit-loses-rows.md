# T38: a JTA commit loses rows

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
The manager's commit returned, and no row was stored.

## Cause
`close` rolled back on the driver, unknown to the manager.

## Fix
A connection whose pool refuses a rollback is refused when it is borrowed. If it joins later, `close` fails and ends the
connection, so that the manager's commit fails too.

## Test
`PoolsIT.aManagersCommitNeverSucceedsWithoutTheRows`. It failed on 0.3.0, and passes now. The finder's script now holds,
with the tables that have no tickets declared.
