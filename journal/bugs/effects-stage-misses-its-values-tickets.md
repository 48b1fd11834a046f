# An effect's stage missed the tickets of its value

## Who found it
`ProgramsIT`, in one of 10,000 programs.

## How it showed
Inside `guard.run`, a request added an asynchronous stage on a plain executor. Another work completed the future with Bob's text, and the stage wrote that to a file
without his ticket.

## Cause
Such a stage is an effect, which needs what it names and what it is given. It learnt the second only from the work whose thread it had borrowed, and a pool's own thread has none.

## Fix
An effect's task also needs the tickets of all values that other work has given its giver by the time that it starts.

## Test
`ProgramsIT.anEffectsStageOnAnotherThreadNeedsTheTicketsOfItsValue`, which failed without it.

## Cost
Each such task lists its giver's guesses once. That was not timed.
