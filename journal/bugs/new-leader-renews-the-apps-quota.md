# Open: a new leader renews a token's allowance of apps

## How it showed
A tester, which was a model, had a token name its 100,000 new apps of the day, and restarted the leader. The token then named 90,000 more.

## Cause
The day's count is in the leader's memory. Each new leader starts from a tenth of the apps that are left.

## What is left to try
Keep the count in the ledger, by the token that the entry names. There was no time to try it.

## Test
[The tester's script](scripts/alerts-and-quotas/new-leader-renews-the-apps-quota) is the expected failure.
