# Dead ends stopped all work while the time was in doubt

## How it showed
A tester, which was a model, revoked an app with 200,000 ends, and rebooted all nodes before that date. Other work was then refused for 25 s.

## Cause
As in [its sibling](revoked-apps-ends-stop-all-work.md), but with holds. A mass was announced only beside the hold of a live grant, and while it waited for that, an entry took only 100 ends.

## Fix
If an entry's batch makes no hold, the mark passes up to 180,000 dead ends, which changes no cell. The first live ends behind them are then held out of turn. That second request is safe in one entry,
since the first wrote no patient's row. It applies to entries of version 9.

## Test
`DoubtedMassTest.endsOfEndedGrantsHoldUpNoAnnouncement`, which was not run on the old code. With the fix, the script's job was never refused.

## Cost
Not timed. Dead ends count towards the 4 million that can be announced. If only one or two of the first 100 ends are live, an entry announces 60,000 or 120,000 in place of 180,000.
