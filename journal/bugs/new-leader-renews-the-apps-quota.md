# A new leader renewed a token's allowance of apps

## Who found it
A tester, which was a model. It had a token name its 100,000 new apps of the day, and restarted the leader. The token then named 90,000 more.

## Cause
The day's count was in the leader's memory. Each new leader started from a tenth of the apps that were left.

## Fix
The leader adds the token's id to a grant that names a new app, and the app's row keeps that id and the time. A new leader counts the last day's rows when a token first names an app. No entry's outcome depends on them.

A setting with the room at the day's start would have needed no new field, but it charges a token for other tokens' apps.

## Test
`CallersSharesTest.aNewLeaderGoesOnWithEachTokensDay` starts a leader from a checkpoint. [The tester's script](scripts/alerts-and-quotas/new-leader-renews-the-apps-quota) is the original case.

## Cost
An app's row is about 30 bytes longer. A new leader counts the last 24 hours, so a token that had just begun a second day can be refused for some hours more. Apps that an earlier release numbered count for nobody.
