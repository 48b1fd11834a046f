# The recovered grants were read with no line in the log

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

`POST /v1/recovery/grants` gave an auditor every patient's grants, and no node logged it.

## Cause

The endpoint was older than the log of looks, and was missed.

## Fix

It logs a look.

## Test

`AccessLogTest.aLookIsLogged`.

## Cost, and what is left

Not timed.
