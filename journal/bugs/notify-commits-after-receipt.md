# T6: a notification commits after the receipt

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A transaction that only called `pg_notify` committed 5.5 s after the receipt, and was heard.

## Cause
It has no transaction id until its commit, and so seemed unwritten.

## Fix
A statement that names a notification, or a function that leads to one, makes the commit a guarded one. Any other
transaction that seems unwritten is rolled back if a ticket has ended. In Python, a write that gives a result adds the
tickets that it read. See [the design](../declared-tables.md).

## Test
`CopiesIT.aNotificationIsCommittedUnderTheCheck` and `oneThatNoTextShowsIsRolledBackAfterARevoke`, and a test in Python.
It failed on 0.3.0, and passes now. The finder's script now holds, with the tables that have no tickets declared.
