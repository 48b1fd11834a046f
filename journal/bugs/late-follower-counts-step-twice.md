# A follower that saw a step late counted it twice

## Who found it

A model tester, by reading the code.

## How it showed

In a unit test, a follower doubted a step of 10 minutes as one of 20. It has not been shown on the running programs.

## Cause

A follower took a step for the one that the log had told of only within 5 s. If it reaches only the leader, it sees the
step once its own clock makes it, which can be much later.

## Fix

A logged step of the same size also counts as the same if it came after the follower's last conclusive reading.

## Test

`ClockJumpsTest.aStepThatAFollowerSeesLateCountsOnce`.

## Cost

None is known. Not timed.
