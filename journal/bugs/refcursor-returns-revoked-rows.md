# T1 and M28: lost reports let a row through

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A `refcursor` gave revoked rows after the receipt. A client that dropped one notice would too.

## Cause
The driver fetches on a statement of its own, whose reports nobody read, and silence passed for no use.

## Fix
The server numbers its messages, and refuses the statement unless the client names the last of an unbroken series. A
failed statement hands out no result. See [the design](../declared-tables.md).

## Test
`DriverIT.aCursorThatTheDriverFetchesItselfIsRefused`, and `test_a_client_that_loses_a_report_gets_no_row`. It failed on
0.3.0, and passes now. The finder's script now holds, with the tables that have no tickets declared.

## Cost
A `refcursor` over a protected table is refused.
