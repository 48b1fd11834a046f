# T11: a plain connection commits after the receipt

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A commit after `COPY`, and a `COMMIT` in SQL under another ticket, stored a revoked row. A refusal came as a closed
connection.

## Cause
The hooks noted only statements, and saw only `commit()`. Their own rollback had no permit.

## Fix
Copies and large-object calls are noted too. A statement whose text may commit runs under the transaction's tickets. The
rollback is exempt from the gate.

## Test
Three tests in `BareJdbcIT`. It failed on 0.3.0, and passes now. The finder's script now holds, with the tables that
have no tickets declared.
