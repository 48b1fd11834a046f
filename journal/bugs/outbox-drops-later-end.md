# A later end that the outbox sent was ignored

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
A portal had set a grant's end. An update moved the Consent's end later, and HAPI was killed after its commit. The grant kept the old end.

## Cause
A late write moved no end that others had set, since that end may be the newer.

## Fix
The outbox's entry notes the epoch and the end that the grant had before the commit. The late write moves that end if it still stands.

## Test
`HapiCommitsIT.aLaterEndThatIsSentLateCountsUnlessOthersHaveSetOneSince`, which was seen to fail without the fix.

## Cost
One lookup before the commit for each such grant, and an optional field in the entry. A Consent that is written from within the commit's own callbacks
gets its entry only once the log has failed, and so has no such note.
