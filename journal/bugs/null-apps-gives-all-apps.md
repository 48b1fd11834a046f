# `"apps": null` gave a rule every app

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

`PUT /v1/issuers/NAME` took the null, although the command refused the same file.

## Cause

The mapper refused null only inside lists, and an absent `apps` means all.

## Fix

A null anywhere in the body is refused.

## Test

`WritesTest.anInvalidLastItemLeavesAllAsItWas`.

## Cost, and what is left

A program that sends nulls for absent keys must leave them out.
