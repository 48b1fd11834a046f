# Two old Consents acted on newer decisions

## Who found it
A model tester.

## How it showed
An older opt-out shortened a grant that a newer one spares for longer. A refused withdrawal of 2020 held a grant that
had been revoked and made again since.

## Cause
The shortest of all exceptions counted. A refused withdrawal went only by the time of its load.

## Fix
The latest opt-out that spares the grant gives the end. A refused withdrawal gives way to a later revoke, as a readable
one does.

## Test
`IncompleteKnowledgeIT.theLatestOptOutSaysHowLongAGrantIsSpared` and the test after it. I ran neither without the fix.
`History.leaveUntil` follows the new rule, and another model read that change.

## Cost
Not measured.
