# On a plain connection, a commit lands after the receipt

## Who found it
A reader of the manual of release 0.3.0, a model. A test then showed it.

## How it showed
A proxy held up the commit of a plain connection, and the row was stored after the receipt.

## Cause
The commit was a direct effect. Closing its socket does not call back bytes that are in the network.

## Fix
`commit()` now goes through the same window as a guarded one, and is sent again if it was late and its tickets are
current. It stays synchronous.

A statement in auto-commit mode, and a `COMMIT` in SQL, [have their own fix](plain-statement-lands-late.md).

## Test
`PlainConnectionsIT.aPlainConnectionsCommitDoesNotLandAfterTheReceipt` was an expected failure, and passes now.
`BareJdbcIT.validCommitOutlastsAStall` checks the other side.

## Cost
Such a commit takes one more round trip, and needs 600 ms of lease.
