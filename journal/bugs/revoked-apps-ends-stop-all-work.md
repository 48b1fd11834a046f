# The ends of a revoked app stopped all work

## How it showed
A tester, which was a model, revoked an app with 299,999 grants that shared an end date with one live grant. At that date a bystander's work was refused for 4.9 and 7.4 s, with no fault.

## Cause
Renewals wait until hosts have been told of every overdue end. That announcement needs a revoke to carry it, and the revokes were taken only from the front of the stored ends. The front was all dead, and was dropped 400 to an entry.

## Fix
If the front has nothing live, the mark passes the dead ends, and the first live ones behind them are revoked out of turn and carry the rest. This applies to entries of version 9.
The mark moves past those carriers before anything else is read. Ends that are not in memory do not show the entry's own deletes, and nodes keep different ends in memory, so their digests would otherwise differ.
Dropping the dead ends faster was the other choice. It costs a delete for each before any lease, where passing them costs a look in memory.

## Test
`EndDatesTest.endsOfEndedGrantsHoldUpNoAnnouncement`, with four densities of live ends. It was not run on the old code. With the fix, the script's job was never refused.

## Cost
Not timed. Up to 200 ends of an entry can get their receipts before earlier ones do. No model was changed, since the rule for renewals is the same.
