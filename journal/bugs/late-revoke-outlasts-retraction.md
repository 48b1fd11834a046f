# A failed write's late revoke left an active Consent without its grant

## Who found it
A model, by reading.

## How it showed
It was not seen on a running system. The same note said that a Consent written from a commit's callback moves no
portal's end if the log fails then.

## Cause
The retraction ran once, and found the grant still live. The late write had no record of the ends that it may move.

## Fix
A write whose calls may still be on their way is taken back again and again for ten minutes. An update of a provision
notes the patient's ends when it is made.

## Test
`HapiWithoutHoldsIT.aRevokeThatArrivesAfterItsWriteWasTakenBackLeavesTheStoredConsentAGrant` and
`CommitFaults.aLaterEndThatIsWrittenAsItsTransactionCommitsIsSetLater`. I ran neither without the fix.

## Cost
One more listing for each update that changes a provision. It was not timed.
