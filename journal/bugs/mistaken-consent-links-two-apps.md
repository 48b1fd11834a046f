# A Consent that was entered in error linked two apps for good

## Who found it
A model tester, who tried to break an earlier fix.

## How it showed
A withdrawal or a denial of one app revoked a portal's grant to the other.

## Cause
The record kept each pair of names without its source, so nothing could take a pair back.

## Fix
`AppNames` marks which Consent gave each pair, and drops a pair that only Consents in error gave. The marks do not
depend on the order of loading.

## Test
`IncompleteKnowledgeIT.aConsentThatWasEnteredInErrorLinksNoTwoApps` and `namesThatAValidVersionGivesTooStayLinked`. I
made no run of it without the fix.

## What failed, and what is left
I thought of also dropping a pair that a later version changes. That cannot be told from a rename, where it would leak,
so such a pair stays.

## Cost
A few more marks in a record, whose format is unchanged. The time was not measured.
