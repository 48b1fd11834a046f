# Open: a lifted hold's receipt said that work had stopped

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

An effect rightly went on after a quick lift. The hold's signed receipt gave it a `stopped_by` about 1 s before its end.

## Cause

The agent reported every wait that had ended as work that had stopped.

## The fix that failed

The agent left out the waits that a lift had ended, as the tester had proposed, and the tester's script then held. The
simulator failed it on dozens of seeds in the full CI: a receipt must name all work that was open under its hold. In seed
1600000058 it even dropped a component from a revoke's receipt. Nobody had run the simulator on it. It was undone.

Waiting for that work was rejected, since the effect is valid again and can go on for long.

## The fix that is left to try

Name the work, and give it no time of stopping. That needs a new field in `OpenWork`, and words for it in the receipt.

## Test

`HeldGrantsTest.anEffectThatGoesOnAfterALiftIsNotReportedAsOneThatEnded` is the expected failure.
