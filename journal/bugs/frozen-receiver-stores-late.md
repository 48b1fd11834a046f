# Open: a receiver that freezes, or whose clock steps back, stores a write late

## Who found it
A reader of the manual of release 0.3.0, a model, who found that two pages disagree.

## How it showed
It was read and not run. The deadline is promised whatever the wall clocks say, but PostgreSQL and Kafka judge a write's
deadline by theirs, and commit a moment after that check.

## Cause
No client can act between a server's own check and its own write.

## Fix
None is possible from the client for the freeze. For the clock, none has been tried; neither server offers a monotonic
one. What is stored keeps its tickets, so no guarded reader gets it.

## Test
There is none yet.
