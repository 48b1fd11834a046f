# One revoke's report passed for that of all revokes

## Who found it

A tester, a model, on the programs of 0.6.0.

## How it showed

The report of `erasure show --receipt N` was signed as "the revokes through receipt N", but left out a store that had
been retired without erasing earlier ones, and called an overdue store pending.

## Cause

It was worked out for one revoke, and the signed form had no field to say so.

## Fix

The special case is gone: `--receipt N` is now the report of all revokes through N, which is what a statement covers
anyway. A field for the scope would have kept two meanings of one sentence in two verifiers and the console. Reports of
format 1 cannot be told apart, so both verifiers say that one without a case may be about its last revoke alone.

## Test

`ErasureIT.theReportThroughAReceiptIsOfTheEarlierRevokesToo`, and
`SecondVerifierTest.bothTakeAReportOfTheFirstFormatForNoMoreThanItSays` on a report that 0.6.0 signed.

## Cost

`--receipt` exits with 4 if a store is overdue for an earlier revoke.
