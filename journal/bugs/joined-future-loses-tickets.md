# A value that was taken from a future had no tickets

## Who found it
A fixer, a model, while mending [early results](early-async-result-loses-tickets.md).

## How it showed
A `Work.begin` on another thread completed a future with a row's text, and a handler returned `join()`. The text went
out after the receipt, and to a request with no reader. So it did through `get`, `thenCombine`, `thenCompose` and `anyOf`.

## Cause
The starter noted who had completed a future, but told only a response whose handler returned that future.

## Fix
A work that calls such a method subscribes to the future, and gains the giver's tickets at once or when the future is
filled. That happens before the value can be seen, so no hook is needed on the way out. The tickets count as a guess,
since nothing says which of the giver's data is in the value. No row inherits them.

Two exceptions keep valid work going. A null is only a signal. And only the application's own calls count, because a
library's future may be completed by whichever patient's thread happens to be there.

A future that no `complete` fills, such as one from `supplyAsync`, passes its tickets only to the work that made it. To
share it with other work is to keep data in a field, as the manual's limits say.

## Test
Five new ways in `WardIT.anEarlyResultNeedsAReaderAndStopsWithItsTickets`, and
`aRowTakesNoGuessFromAFutureAndNoTicketFromASignal`, failed without the fix.

## Cost
Each such call under a permit reads the top of the stack, which was not measured. A handler that takes a listener's
result needs a reader, and the rows that it then saves must state their tickets.
