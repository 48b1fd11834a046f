# Open: a stage's effect stops its host's later rows

## Who found it
`ProgramsIT`, in two of 10,000 programs.

## How it showed
Work about Bob completed a future with null, inside its transaction. Another work's stage ran there, and updated Ann's row inside `guard.run`. Bob's later update or send was
then refused as a guess, although his work had read one source. The message names the remedy, and no output had a wrong ticket.

## Cause
It is not traced. The stage joins its host's transaction, and the host's work probably hears of the effect through that.

## Why it is open
It was found in the last minutes, and no fix was tried. The rule of the test was not narrowed for it, so a long run on another seed can fail in this way.

## Test
`ProgramsIT.aStagesEffectInsideAnothersTransactionLeavesThatWorkItsOneSource` is an expected failure.
