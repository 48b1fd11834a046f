# P14: a second save removed the job's ticket

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A listener saved one detached object twice. The row went from two tickets to one, and the job's text outlived its
revoke.

## Cause

A merged copy whose tickets differed from the row's was taken for a `carry`, though it was only stale.

## Fix

A merge listener carries the application's word over. Without one, the row keeps both lists. See
[exact-sources.md](../exact-sources.md).

## Test

`JobsIT.aSecondSaveKeepsTheJobsTicket`. It failed on 0.3.0 under both versions of Boot, and passes now. The tester's
script, rerun, exits with 0.
