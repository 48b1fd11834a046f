# The gateway took expired tokens, and tokens that are bound to a key

## Who found it

A model tester saw the first once, and a reading of the code gave the second.

## How it showed

A token worked for a minute after its expiry. A DPoP token worked as a bearer token, with no proof.

## Cause

The JWT library allows 60 s of skew by default, and knows nothing of `cnf`.

## Fix

The expiry is checked exactly, and a token with `cnf` gets 401. `nbf` keeps its allowance, so an issuer whose clock is
ahead costs no valid request.

## Test

Two more tokens in `GatewayIT.noOtherTokenReachesTheService`, which failed on 0.5.0's jars.

## Cost

Apps with bound tokens cannot use a gateway.
