# T13: a key with a default outlives its grant

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
An update dropped the old ticket, though the key still held that source's value.

## Cause
Any default counted as made up by the server.

## Fix
Only an identity or a volatile default does.

## Test
`RowTicketsIT.aKeyWithAPlainDefaultIsDataAndOneThatTheServerMakesIsNot`. It failed on 0.3.0, and passes now. The
finder's script now holds, with the tables that have no tickets declared.
