# The observing mode did not name the statements that protection will refuse

## Who found it
A reader of the manual of release 0.3.0, a model.

## How it showed
A service inserts into a table that has no tickets yet, and the observing guard says nothing. Once the table is
protected, that insert fails.

## Cause
The mode belongs to the write gate, which sees bytes and destinations. A table's refusals come from its view and its
triggers, which exist only once it is protected, and nothing says beforehand which tables will be.

## Fix
A second kind of protection that only reports would make a table look protected. So the client rehearses instead. While
the guard observes, a guarded data source plans each new text once, and reports what would fail if any of its tables
were protected: an insert or an update that sets no tickets, and a copy. For what a view cannot do, it asks the server,
by planning the text again over temporary views within a savepoint. A list of words could not tell a `GROUP BY` that
relies on the primary key from one that does not.

It cannot foresee a refusal that depends on the rows, such as a key that a revoked row holds, nor what a function does.

## Test
`SetUpIT.anObservingGuardReportsWhatTheLibraryWouldRefuse`, whose insert was an expected failure.
