# KA4: an abandoned request landed after a later send

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

While the leader of another topic moved, 9 of 9 keys ended as old, new, old.

## Cause

Closing the shared producer abandons every request in flight. The repeat has a new producer id, so the broker could
still store the first copy for the rest of its second.

## Fix

A request is repeated only once the broker would refuse the first copy as late.

## Test

`ThreeBrokersIT.aRequestThatWasGivenUpIsRepeatedOnlyOnceItCannotLand`. It failed with the fix taken out, and passes now.
The tester's script was not rerun.

## Cost

A send that has to be repeated takes at least 1.4 s.
