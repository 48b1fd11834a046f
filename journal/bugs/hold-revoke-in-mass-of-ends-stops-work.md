# Revoking an app's hold during a mass of ends stopped valid work

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

With a million ends, valid work was refused for 10.7 s.

## Cause

The revoke of an app must follow those of all announced ends. The leader kept plain revokes back until then, but not a
lift that revokes, so one entry made every receipt.

## Fix

`AppRevokes` keeps such a lift back too. In the tester's script no work was refused, and another revoke waited 0.4 s. A
request that is ordered just before the announcement commits can still make a large entry.

## Test

`EndDatesTest`.

## Cost

Such a revoke of a held app waits as any revoke of an app does. It was not timed.
