# A step back of the clocks let a grant outlive its end

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

All clocks stepped an hour back while the nodes ran. Effects still ran 30 s after a grant's end.

## Cause

A node's clock is read as an interval that covers its readings before and after any step. A step of running nodes thus
only widened the log's time, and `ClockJumps` saw no jump. The tests' node had a clock with no width, so they passed.

## Fix

See [the jump ahead](restarts-after-clock-jump-revoke-early.md). In the tester's script, no effect now comes after the
end.

## Test

`WrongClocksTest`.

## Cost

It is that of the same fix.
