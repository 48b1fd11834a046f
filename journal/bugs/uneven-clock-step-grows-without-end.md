# An uneven step of the clocks was added again every 5 s

## Who found it

A model tester.

## How it showed

Three nodes' clocks were set back by 10:00, 10:15 and 10:30. After 35 s, a grant with an hour left was held, and it
stayed held once the clocks were right.

## Cause

While the nodes disagree by over 10 s, a step is reported but not concluded. The leader did not count as its witness, so
it took its own logged jump back as news, and added the step to that.

## Fix

A node is a witness as soon as it sees a step.

## Wrong turns

With only that change, the test's follower still counted the step twice. The logged size changes a little with each
reading, and each such change overwrote what the follower compares its own step with.

## Test

`ClockJumpsTest`.

## Cost

None is known.
