# M8: a plain consumer stored a reader's ticket

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A row that `putAll` refreshed from a Spring request's record vanished when the viewing app was disconnected.

## Cause

Only the starter read the header `fenceline-readers`.

## Fix

`Ticketed` keeps the mark through `map` and `combine`, the producer writes it, and `GuardedTable` leaves such tickets
off a row that has others.

## Test

`JobsIT.aPlainConsumerStoresNoReadersTicket`. It failed without the fix, and passes now. The tester's script, rerun,
exits with 0.
