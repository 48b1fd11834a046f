# A1: one patient's history holds every query thread

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

The history of a patient with 10,000 grants was never answered, and nor were proofs after it.

## Cause

The first step used up a page's steps, so every term was read again for each chunk.

## Fix

One search runs through each era, and moves only the terms that it has passed. Searches and administration have their
own threads. A search still does not stop when its caller leaves.

## Test

`EdgesTest.theHistoryOfAPatientWithTheMostGrantsIsAnswered`. It fails on the jars of 0.3.0. The tester's script now
exits with 0.
