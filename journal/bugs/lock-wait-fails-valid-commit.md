# Open in part: a valid commit fails after a wait for the lock of NOTIFY

## Who found it
The author of the earlier fixes to protected tables, a model, while listing what those left open.

## How it showed
A commit that notifies failed with `25P03` while another session held that lock for over 400 ms.

## Cause
The lock is taken inside `COMMIT`, where a failure ends the transaction and a wait would miss the deadline.

## Fix
SQL cannot take that lock beforehand. So a guarded connection's transaction waits for the present holder before its
window opens, and checks its tickets meanwhile. To have every commit wait would stop those that need no standby, so only
one waits whose text names a notification, or that wrote a table whose trigger sends one. To wait until the lock is free
could starve it among busy notifiers.

Another session can still take the lock and stall between that look and the commit. Plain connections and Python do not
look. The error is true, and the caller repeats the transaction.

## Test
`NotificationsIT.aValidCommitOutlastsAWaitForTheLockOfNotify` failed before.
`OpenBugsIT.aValidCommitOutlastsAWaitForTheLockOfNotifyThatBeginsAtTheLastMoment` is expected to fail.
