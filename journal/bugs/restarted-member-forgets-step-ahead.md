# A member that restarted twice forgot a step ahead

## Who found it

A model tester. It came from [an earlier fix](next-leader-keeps-silence-in-doubt.md).

## How it showed

The clocks stepped an hour ahead while the log was stopped, and only one member kept its readings. It was restarted twice
while another was away. When that one returned, a grant with half an hour left was revoked.

## Cause

After a restart the member found no new step, and so took the log's word that the jump was only a guess. It then saved
its reading without the jump.

## Fix

A node now counts at least the jump ahead that it had saved as seen, whatever the log calls a guess.

## Test

`WrongClocksTest.aMemberThatRestartsStillVouchesForAStepThatALeaderOnlyGuessed` failed without the fix.

## Cost

None is known. Not timed.
