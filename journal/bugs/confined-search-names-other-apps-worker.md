# A confined token's search named another app's worker

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

A token that was confined to one app searched for a patient who had been revoked as a whole. The receipt's `open_work`
named an importer of an HIV clinic.

## Cause

The withheld form of a receipt kept that list.

## Fix

Both withheld forms drop it.

## Test

`ConfinedTokenTest.aSearchNamesNoComponentThatWorkedForAnotherApp`.

## Cost, and what is left

The receipt's times still show that it waited.
