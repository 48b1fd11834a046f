# A lifted hold's receipt said that work had stopped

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

## Fix

The agent reports the same work as before, and marks the waits that a lift ended. The receipt then has `lifted_by` in
place of `stopped_by`. An agent that is catching up cannot tell holds from revokes, so the leader keeps the mark only
for requests that left a cell held. A revoke's receipt therefore stays as it was. [A lift's was still
wrong](lifts-receipt-says-work-stopped.md).

## Test

`HeldGrantsTest.anEffectThatGoesOnAfterALiftIsNotReportedAsOneThatEnded` was the expected failure. `OpenWorkIT` has both
verifiers check such a receipt and refuse a forgery, and `SealsTest` checks that a revoke loses the mark.

## Cost, and what is left

Such a seal and its receipt have format 5, which clients and verifiers of 0.5.0 refuse, also in a search that includes
holds. Others keep their formats. An agent of 0.5.0 sets no mark, and nor does one that is restarted between the hold
and the lift.
