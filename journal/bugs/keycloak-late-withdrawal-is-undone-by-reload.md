# Loading an old Consent again undid a late withdrawal

## Who found it
A model tester, who tried to break an earlier fix.

## How it showed
The load lifted the withdrawal's hold, with status 0.

## Cause
The hold was `(unconfirmed)`, on the belief that only a newer consent asks again.

## Fix
It is always `(in doubt)`.

## Test
`LateWithdrawalIT`. I made no run of it without the fix.

## Cost
A grant that really is newer stays held until someone lifts it.
