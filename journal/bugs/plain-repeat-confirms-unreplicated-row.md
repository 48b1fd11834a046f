# On a plain connection, a repeated job confirmed a row that the standby lacked

## Who found it
An independent tester, a model.

## How it showed
An abort cancelled a commit's wait for an absent standby. The job was run again, its `INSERT ... ON CONFLICT DO NOTHING`
returned at once, and a failover lost the row.

## Cause
The repeat took no transaction id, so its commit waited for nothing.

## Fix
A transaction that has the lock of a write and no id now writes an empty message to the WAL, so that its commit waits
for all that came before. That costs a flush for a write that changes nothing. A repeat that fails on the key with
`23505` waits only for guarded commits that are under way, which is part of [an open bug](commit-visible-before-durable.md).

## Test
`PlainConnectionsIT.aRepeatThatFindsItsRowMakesItDurable`, which failed before.
