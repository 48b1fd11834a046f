# C13, G3. With the log away, a withdrawal waited for each scope and was then confirmed

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Three scopes took 18 to 20 s, and the answer was a success while access was still live.

## Cause
Each row had its own wait of 6 s, whose outcome was ignored.

## Fix
A request sends all its revokes together and waits once. If the log has not accepted them, it answers 503, or 202 for a deleted user.

## Test
`OAuthIT.withTheLogAwayAWithdrawalWaitsOnceAndSaysThatAccessGoesOn` failed on release 0.3.0, and passes now. The script now measures 6.5 to 6.7 s.

## Cost
A portal must handle 503 for a withdrawal.
