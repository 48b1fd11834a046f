# After a restore, `find-revoked` does not name a revoked ticket

## Who found it

A tester, a model, who rehearsed a recovery.

## How it showed

A ticket that was revoked before the backup was missing from the sidecar's answer, so a purge built on it kept that data.

## Cause

A restored cluster has a new id and key, and cannot judge the old tickets. The answer had no way to say "not known".

## Fix

The call answers 400 to such a ticket, as the calls that take permits do. A caller that gives `list_foreign` gets them in a
list of their own. To name them as revoked was rejected: a host that is pointed at the wrong cluster would then purge all
its valid data. A new list alone was rejected too, since an existing purge would ignore it. Java has `Guard.isForeign`.

## Test

`SidecarIT.aTicketFromBeforeARestoreNeverPassesForOneThatIsNotRevoked`.
