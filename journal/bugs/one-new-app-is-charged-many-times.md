# One new app was charged many times

## How it showed
A tester, which was a model, onboarded apps one after another, and sent each app's first 500 grants together. A few hundred apps used up the token's 100,000 for the day.

## Cause
Each open request was charged for its new apps, and got that back only if the app was not made.

## Fix
The leader counts the open requests of each new app. It charges with the first, and gives that back with the last if the app was not made.

## Test
`NewAppsTest`, whose two cases fail on 0.6.0. The script was not run again.

## Cost
None.
