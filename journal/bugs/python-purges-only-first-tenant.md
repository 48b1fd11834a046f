# Python purged as one role only

## Who found it

A model tester, on 5f0d401b.

## How it showed

A worker took each tenant's role with `SET ROLE`. The second tenant's revoked row stayed stored.

## Cause

A process has one purger for a database, which kept the role of the connection that started it.

## Fix

The purger sweeps as every role that its login can take. A table is swept again under a further role only if it has
policies of its own, which may show that role other rows.

## Wrong turns

To note the roles that the program really takes would cost a query in every call, since the server does not report a
change of role.

## Test

`PythonIT.soAreThoseOfEveryRoleThatTheLoginCanTake`, which failed without the fix. The tester's script holds.

## Cost

Each pass lists the tables once for each role, which was not timed. Sweeping still takes at most a tenth of the time.
