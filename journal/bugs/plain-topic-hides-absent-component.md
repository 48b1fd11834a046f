# A plain topic hid an absent component of the same name

## Who found it
A model tester, in the fix for [unnamed plain topics](receipt-omits-plain-topics.md). No release had it.

## How it showed
`billing` was declared and was down. Another component sent a job to a plain topic called `billing`. Receipts then said
nothing of the absence, and `revoke` exited with 0.

## Cause
The topic's member of the registry had the topic's bare name, and declarations count members by name.

## Fix
The member is called `topic:billing`. The count stays as it is, since verifiers work it out again.

## Test
`GuardedQueueIT.suchATopicDoesNotPassForADeclaredComponentOfItsName`.

## Cost
A very long topic's name is cut six characters sooner.
