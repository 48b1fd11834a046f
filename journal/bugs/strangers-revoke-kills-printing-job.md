# Anyone's revoke killed a large job that was printing

## Who found it
An independent tester, a model, who tried to break [a new fix](log-line-lands-after-receipt.md).

## How it showed
A job of 1,100 live tickets printed to a slow pipe, and was killed when another patient was revoked.

## Cause
Above 1,024 tickets, the permit for one write stands for every grant.

## Fix
Such a line is only checked, as before. It can therefore still arrive late, which is among the known issues.

## Test
`HeldLinesIT.lineOfVeryManyTicketsIsNoWorkOfAStrangersRevoke`.
It was not run without the fix, and no cost was measured.
