# Restarts after a jump of the clocks revoked grants early

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

All clocks stepped 40 days ahead, and two nodes then restarted. A grant with 30 days left was revoked and not held.

## Cause

A node's clock is read as an interval that covers its readings before and after any step. A step of running nodes thus
only widened the log's time, and `ClockJumps` saw no jump. The tests' node had a clock with no width, so they passed.
After their restarts, the nodes knew only the new time.

## Fix

Nodes also tell each other what their wall clocks read, and jumps are judged by that. So a jump is logged when it
happens. Ends are held by the later of the two times and revoked by the earlier. The doubt does not lapse while the
log's time still covers both, since that would lift the holds and let the grants work again. A log that cannot yet hold
ignores the jump for its ends.

## Test

`WrongClocksTest`, whose node can now cover both readings as a real one does.

## Wrong turns

The first version failed its own test. When the clocks went back after more than a day, the doubt lapsed in the same
look that saw the step, so the return counted as a new jump back and the grant stayed held. A look that sees a step now
lets no doubt lapse.

## Cost

A step ahead now holds every grant whose end it passes, where it used to be ignored until a restart. The cost with many
such grants was not measured.
