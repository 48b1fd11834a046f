# Open: a spare copy does not check its topic's timestamp rule

## Who found it
The author of [the copies' deadline](spare-copy-lands-after-receipt.md), a model, by reading.

## How it showed
It was not run. If someone removes the rule from a topic of copies, a stalled copy of a revoked job can be stored after
the receipt.

## Cause
Reading a topic's settings needs a right that consumers are not asked to have.

## What was tried
This was weighed on paper. A marker with an old time would show a missing rule with no new right. But the consumer could
then only stop copying, which would lose held jobs to retention in order to keep out late ciphertext.

## Test
There is none.
