# A lifted job waits for a later job's hold

## Who found it

A model that tested the running system.

## How it showed

Two of a patient's grants were held. After the first was lifted, its ten jobs waited for the second lift.

## Cause

A key remembers one hold, and each later held job replaced it.

## Fix

A key that is waiting keeps the hold of its first job. Two branches changed places.

## Test

`BacklogTest.aLiftedJobDoesNotWaitForTheHoldOfALaterJobOfItsKey`. The seeded storms missed it, since they lift every
hold before they check.

## Cost and what is left

The stretch is read once for each lift.
