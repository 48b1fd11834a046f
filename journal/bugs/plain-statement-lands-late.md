# On a plain connection, a statement that commits itself lands after the receipt

## Who found it
The author of the earlier fixes to protected tables, a model, while listing what those left open.

## How it showed
A proxy held up an insert in auto-commit mode, and the row was stored after the receipt. A `COMMIT` in SQL and a `COPY`
could do the same.

## Cause
Each commits whenever it reaches the server, and closing a socket calls back no bytes that are in the network.

## Fix
In an effect, such a statement, batch or `COPY` gets a transaction of its own, which ends in the commit's window. A lone
`COMMIT` is replaced by that commit. A string that commits among other statements is refused, since nothing can be put
before its `COMMIT`.

[The first design](plain-commit-lands-late.md) was dropped because another thread's statement could join that
transaction. The guard now holds the driver's own lock from `BEGIN` to the end. Three more things would have differed
from a bare driver. In a transaction it fetches by a cursor, so the fetch size is set aside. It reports the first parts
of a failed batch as stored, so the counts are corrected. `VACUUM` and its like refuse a transaction, and are sent again
without one.

Declarations on such a connection were [a later fix](plain-connection-needs-no-declaration.md).

## Test
`SelfCommitsIT`. The case of a statement was an expected failure before the fix.

## Cost
Three more round trips and 600 ms of lease for each statement, even a query. A procedure cannot commit. Neither was
timed.
