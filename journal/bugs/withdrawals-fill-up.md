# K32, the rest: withdrawals fill the settings for good

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

With 50,000 withdrawals no host could enrol, and at 100,000 a stolen token could not be withdrawn.

## Cause

Withdrawals shared one limit with [the records of credentials](credential-records-fill-up.md), and none may be dropped.

## Fix

They count towards neither limit. Entries of earlier releases keep the old rule, so that a replay gives the same rows.

## Test

`SettingsTest.earlierWithdrawalsLeaveRoomForAnother` and `FullRecordsIT`, which both failed before the fix.

## Cost

Each withdrawal stays in every node's memory, and a node goes through all of them when a setting changes. Only an
administrator can add one. Nothing was measured beyond 100,000.
