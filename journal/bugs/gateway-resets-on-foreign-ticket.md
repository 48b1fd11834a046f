# The gateway did not tell an app to replace its token

## Who found it

A model tester, on the running programs of 0.5.0 (SC8 and SC12).

## How it showed

A token from before a restore got a reset connection. One with a retired key got 503 from its second use on, and so did
a valid token with a new key.

## Cause

Nothing caught the guard's exception for another cluster's ticket. The key source's own limit of two fetches in 30 s
passed for an outage.

## Fix

Both get 401. The limit counts as an outage only if the last fetch failed, and it is now two fetches a second.

## Test

`GatewayIT.aTokenOfAnotherClusterOrOfARetiredKeyIsToBeReplaced`, which failed on 0.5.0's jars.

## Cost

While bad tokens use up the limit, a token with a key that is under a second old can get 401.
