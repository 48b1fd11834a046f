# One fast host made a store overdue late

## Who found it

A tester, a model, who was set to break the first fixes of [one time](../one-time-decides.md) on the running programs.

## How it showed

A store that was 15 s past its limit of 10 s was shown as pending.

## Cause

Its time ran from the late edge of the revoke's time, which a fast host puts ahead. Two more readers took an edge. A
store's declaration was dated by the late one, and a signed report by the early one, so one slow host put it off too.

## Fix

The revoke and the declaration go by [the decided time](fast-host-clock-refuses-newer-permit.md), and the report by the
latest time that has surely passed. A statement keeps the late edge, since a report signs that it was made by then.

## Test

`WrongHostClockIT.aStoreIsOverdueOnTime`, with a fast host and with a slow one.

## Cost, and what is left

A fast host can put a store off by a second. Revokes and declarations from 0.6.0 keep their late edges.
