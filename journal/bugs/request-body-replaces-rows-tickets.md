# P5: a request's body replaced a row's tickets

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A member `tickets` in a JSON body made a row outlive its source's revoke, or die with another's.

## Cause

Jackson calls setters of any visibility, and tickets that differed in a merge were taken for the application's word.

## Fix

The setter is hidden from Jackson, the fields are transient, and only `carry` and `deriveFrom` count as a word. See
[exact-sources.md](../exact-sources.md).

## Test

`ChartsIT.aRequestsBodySetsNoTickets`. It failed on 0.3.0 under both versions of Boot, and passes now. The tester's
script, rerun under Boot 4, exits with 0.
