# P8: a read in a listener's parallel stream lost its tickets

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A view that was built from such a read lacked the source's ticket.

## Cause

The stream's task inherits the effect, which allowed the read, but not the work, so nothing recorded it.

## Fix

A handed-off effect knows the work that gave it, and its reads are recorded there.

## Test

`JobsIT.aReadInAParallelStreamKeepsItsTickets`. It failed on 0.3.0 under both versions of Boot, and passes now. The
tester's script, rerun under Boot 4, exits with 0.
