# The gateway refused three kinds of valid token

## Who found it

A tester, a model, with a real sidecar.

## How it showed

A token with 150 tickets got 400. One under a new key got 401 if two requests under a retired key had come within the
second before. One that was signed with EdDSA got 401.

## Cause

The server had Netty's default of 8 KiB of headers. The issuer's keys are fetched at most twice a second, and the gateway
took "not among the keys that were just fetched" for "not the issuer's". The JOSE library checks EdDSA only with another library.

## Fix

Headers may have 64 KiB. A token whose key is missing from a fetch that may be older than the token waits out the pause,
and is checked once more. An answer of 503 would have been simpler, but a client with a retired key must get 401 to
replace its token. EdDSA came with the rewriting of `IssuerTokens` for sign-ins.

A reviewer, a model, saw that the larger headers had loosened two bounds: 10,000 remembered tokens could take 640 MB, and
headers were outside the requests' share of the heap. Tokens of over 8 KiB are now verified each time, and headers count
with their body. Neither has a test of its own. The reviewer also noted that a new key with no id, or with its
predecessor's, still gets 401 in a second whose fetches are used up. That was left.

## Test

`GatewayIT.aTokenMayHaveManyTickets` and `aNewKeyWorksAtOnceThoughARetiredOneHasJustUsedUpTheFetches`.

## Cost

A token under an unknown key can wait 1.1 s for its 401, and keeps its connection meanwhile. The 1,024 connections can
hold 64 MiB of unfinished headers.

## A new key with no new id

That case was fixed next. A signature that fails while the keys may not be fetched again now counts as not known yet,
whatever the key's id. The gateway waits and checks once more, and a sign-in gets 503 and is repeated. A forged token
under a known id can therefore wait 1.1 s for its 401 too.
`IssuerTokensTest.aNewKeyWithNoIdIsNotCalledFalseWhileTheKeysCannotBeFetchedAgain` shows it.
