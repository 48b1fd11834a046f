# A lifted hold's receipt said that work had stopped

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

An effect rightly went on after a quick lift. The hold's signed receipt gave it a `stopped_by` about 1 s before its end.

## Cause

The agent reported every wait that had ended as work that had stopped.

## Fix

It leaves out the waits that a lift has ended. Waiting for that work was rejected, since the effect is valid again and
can go on for long.

## Test

`HeldGrantsTest.anEffectThatSleptThroughAHoldGoesOnAndDelaysOnlyItsOwnLaterRevoke`. It fails on the jars of 0.5.0. The
tester's script holds.

## Cost, and what is left

If the agent restarts between its report and the lift, the log may still name the work. That was read and not run.
