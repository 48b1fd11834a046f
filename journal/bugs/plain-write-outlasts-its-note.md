# Open: a plain write can outlast its note

## Who found it
The author of [the plain server's notes](killed-denial-stays.md), a model, by reading.

## How it showed
It was not run. A withdrawal stalls in its provider for over ten minutes and is then stored, and its server dies before
it answers.

## Cause
No provider can say that a write is over, so the other servers stop looking after 600 sweeps.

## What was tried
Nothing was built. Keeping every failed write's note for longer would fill the notes, and a write with no note has the
same fault.

## Test
There is none.
