# K37: a mistyped withdrawal passes

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

One slip in 65,536 was answered as withdrawn, while the token that was meant still worked.

## Cause

An id has 16 check bits, which are a hash. An id was also checked against both issuers, which doubled that chance.

## Fix

An id is drawn again if any wrong digit or any swap of two digits would pass, so the usual slips never do. Each length
of id is checked against its own issuer.

Other slips, and those in ids that exist already, still pass by chance. Longer ids would help only the former, and nodes
of 0.3.0 could not withdraw them during an upgrade. The commands also compare the id with `issued/`.

For the ids that exist, no fix is possible in the log. They are issued offline, so a slip that passes the check is an id
that the cluster's directory could have issued, and the log is in the same state whether it did or not. To answer 404
would say of every token that leaked before its first use that it was not withdrawn.

### Tried, and not kept

Confirming only the ids that the log has recorded was tried, by dropping the check digits from the endpoint. The withdrawal
of an unused token or of a new host then fails with 404, and so did `WithdrawalTest`. Recording each first use would not help
those. It trades a false "withdrawn" in one of 65,536 slips of several digits for a false "unknown" at each such withdrawal.
The exact fix is a longer id, once no node of 0.4.0 has to read it.

## Test

`CheckedIdsTest`, which cannot be compiled without the fix. `EdgesTest.anIdThatWasNeverIssuedIsNotCalledWithdrawn`
remains an expected failure.

## The whole fix

Release 0.5.0 does both. A new id has 64 check bits, so an unused token is still confirmed without the log. A shorter id is
confirmed only if the log has a record of it, which a token gets at its first use. Any other is barred, and answered with 404 and
words that say so. The cost of the design that was not kept thus falls only on old ids, and the commands know those from
`issued/`. A node of 0.4.0 cannot withdraw a longer id, which is why the command is upgraded after the nodes. The expected failure now passes.
