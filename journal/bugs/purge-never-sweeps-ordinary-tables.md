# T33: the purge fails on ordinary tables

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A column named `k`, or one of a required domain, failed every purge.

## Cause
The key went through `to_json(k)`, and came back as a whole row.

## Fix
Only the key's columns go either way. A row with damaged tickets is passed over.

## Test
`PurgeIT.noOtherColumnKeepsATableFromBeingPurged`. On 0.3.0 it failed at the damaged row, before it came to those
columns. It passes now. The finder's script now holds.
