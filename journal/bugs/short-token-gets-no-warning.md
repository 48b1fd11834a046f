# A token with a short life gets no warning, and a preview raises an alarm

## Who found it

An independent tester, a model, left both as leads.

## How it showed

A token in use that lasted 60 days or less ended with no word in the status. Refused previews raised the alert on
refused revokes.

## Cause

The notice was 30 days for all, so shorter tokens were left out. The alert matched every path under `/v1/revokes`.

## Fix

Such a token is reported in the last quarter of its life, unless that life is a day or less. The alert names its two
paths.

## Test

`EdgesTest.aTokenWithAShortLifeIsReportedNearItsEndUntilItIsRenewed` and a case in `alerts.test.yml`, which failed
before the fix.
