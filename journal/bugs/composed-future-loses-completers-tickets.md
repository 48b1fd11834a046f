# A future that a task returned lost its completer's tickets

## Who found it
A model tester, who tried the fixes of this round.

## How it showed
One request completed a future with Ann's text. Another took it through `thenComposeAsync`, or as an `@Async` method's result.
Its response, file and row lacked her ticket.

## Cause
Only the application's own calls count as taking a result. Here the JDK or Spring takes it.

## Fix
A task or an `@Async` method that returns a future takes it. The whole work is noted as a taker too, since takers are held
weakly and the task may be gone before the result comes.

## Test
The way `relayed` in `WardIT.anEarlyResultNeedsAReaderAndStopsWithItsTickets` failed on 0.6.0. The tester's script holds, and it
alone covers `@Async`.

## Cost
A check of each task's result, which was not timed.
