# A trigger keeps an overwritten value under the new tickets

## Who found it
The author of the earlier fixes to protected tables, a model, while listing what those left open.

## How it showed
An upsert replaced a live row, and a history trigger stored `OLD.value` with `NEW.tickets`. The value outlived its
grant.

## Cause
The row that an `UPDATE` finds counts as read, so no row may be stored without its tickets. The row that an upsert meets
did not.

## Fix
If an upsert under other tickets meets a live row, and an update trigger reads old rows, every row that a trigger stores
needs the old row's tickets. A batch that fails this is run an entry at a time, which `putAll` now does too. Adding the
tickets in silence would have been a guess, and a wrong one loses a row.

## Test
`EscapesIT.aTriggerCannotKeepAReplacedValueUnderTheNewTicket`. It was an expected failure before the fix, and passes
now. `aHistoryThatKeepsEachRowsOwnTicketsTakesAPutOfSeveral` checks the other side.

## Cost
A trigger that mentions `OLD` and stores only new values is refused too in such an upsert.
