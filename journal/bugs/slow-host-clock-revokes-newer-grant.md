# One slow host made an older denial revoke newer grants

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

One host of two was an hour behind. Denials from half an hour before five grants revoked all five.

## Cause

A grant was dated by the early edge of its request's interval, which covers every sampled host when they have no
majority.

## Fix

A request's entry carries the time by which the leader decides, and a grant is dated by the latest that is possible. See
[one time decides](../one-time-decides.md).

## Test

`WrongHostClockIT.anOlderDenialRevokesNoNewerGrant` fails on 0.6.0. The tester's script now holds.

## Cost, and what is left

About 30 bytes more in each entry of requests. Not timed. A grant that an earlier release dated early keeps that date,
and needed [a further fix](old-grants-keep-an-early-date.md).
