# Open: revoked rows stay in dumps and replicas unless a purger runs

## Who found it
A reader of the manual of release 0.3.0, a model.

## How it showed
A revoked row stays in the stored table, where a superuser, a dump or a replica reads it.

## Cause
PostgreSQL puts those readers above row security, and only a purger deletes rows.

## Fix
None, and none was built. No purge can keep the deadline: a dump reads the snapshot in which it began, a delayed replica
keeps the row, and nothing deletes while no component runs or while its host is cut off.

Purging by default would narrow the gap. It was left out since a purge cannot be undone, takes a table's lock if it has
delete triggers, and would start at an upgrade in every component that may delete.

## Test
`OpenBugsIT.aRevokedRowLeavesTheTableByDefault` is expected to fail.
