# K32: the records of credentials fill up for good

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

At 50,000 records and withdrawals, no host could enrol, however long ago the others had gone.

## Cause

Nothing removed a record, since only its record keeps an expired copy of a replaced key from renewing.

## Fix

From 49,000 on, `RecordPruner` drops the records of hosts and tokens that ended over 31 days ago. It first notes in the
log that it does so, and from then on a certificate that is over 30 days past its end and has no record is refused. No
withdrawal is dropped, and [those no longer take room](withdrawals-fill-up.md).

The list of withdrawn nodes was cached by the number of settings, which a removal and a withdrawal together would have
left the same. It is now made again after any change.

## Test

`FullRecordsIT`, which was an expected failure. It also checks that the old copy is refused, and that a host which
expired lately renews.

## Cost

In a cluster that has come so near to the limit, a host that is off for two months may have to enrol again.

## No limit

By arithmetic, a pool that enrols 830 hosts a day still filled the room with records that were too young to drop. Entries of version 5
therefore have no limit on settings, and pruning alone bounds them. Rows that stay on disk were not built: each request and each
connection asks about a withdrawal, and would then wait for the disk.
