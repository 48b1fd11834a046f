# A published table without a replica identity was not purged

## Who found it

A lead in the journal (J6), which I reproduced.

## How it showed

Every sweep failed, as PostgreSQL deletes nothing from such a table, and `verify()` passed.

## Cause

`purge_obstacles` did not know this obstacle.

## Fix

It does now, and names `REPLICA IDENTITY FULL`.

## Test

`PurgeIT.aPublishedTableWhoseRowsCannotBeDeletedIsRefusedAtStartUp`, which failed on 0.5.0's jars.

## Cost

A new refusal at start-up.
