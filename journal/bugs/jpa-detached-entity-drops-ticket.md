# S1: a detached entity kept another patient's text under its old ticket

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A job copied text into a detached entity and saved it, and the text was served after its revoke.

## Cause

A merged copy with the stored tickets passed if the right ones could not be told, in case it had said so.

## Fix

The merge listener knows whether it did. If not, the write fails with the remedy.

## Test

`ChartsIT.aDetachedEntityThatMayHoldAnothersDataMustSaySo` and `aNewEntityThatIsChangedBeforeItsFlushMustSaySoToo`. Both
failed on 0.3.0, and pass now under both versions of Boot. The tester's script, rerun under Boot 4, exits with 0.

## Cost

Such a save now fails until the code says which tickets apply.
