# M10: a plain table's foreign key finds revoked rows

## Who found it
A reader of the code and the manual of release 0.3.0, a model. It was read, and not run.

## How it showed
An insert succeeded that would have failed had the parent been deleted.

## Cause
A key's check runs as the owner, above row security.

## Fix
A role that may write such a table is refused. [The reverse](revoked-child-blocks-plain-parent.md) has its own fix.

## Test
`SetUpIT.aTableWithoutTicketsMayNotReferToRevokedRows`. It failed on 0.3.0, and passes now.

## Cost
Such a table must be protected, or lose the key.
