# M15, open: a row is seen before it is durable

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
The primary showed 416 rows while its synchronous standby had 412.

## Cause
The commit waits for no disk or standby, and a second transaction makes it durable before the writer is answered.

## Fix
None. PostgreSQL hides a synchronous commit's rows until its standby answers, and no limit ends that wait, so the rows
and their notifications could appear long after a receipt. [That was tried](../postgres-commit.md#do-the-tests-see-it),
and failed the test of a silent standby.

The other ways were weighed and not built. `COMMIT PREPARED` has the same wait, and prepared transactions are off by
default. A reader could flush what it saw, but then each read is a write that waits for the standby, and a replica
cannot do it. So the choice is between this and a missed deadline.

## Test
`OpenBugsIT.aRowIsNotReadBeforeItIsDurable` is expected to fail.
