# A COMMIT in a prepared statement's batch is not checked

## Who found it
An independent tester, a model, who read the fix for a plain connection's commit.

## How it showed
Another patient's effect committed a revoked row that way, 5.5 s after its receipt.

## Cause
A prepared statement's batch was taken never to commit.

## Fix
[The check of statements that commit](plain-statement-lands-late.md) reads the text of every batch.

## Test
`BareJdbcIT.soDoesOneInAPreparedStatementsBatch`.
