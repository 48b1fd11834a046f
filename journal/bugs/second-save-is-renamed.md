# A list that the console saved twice did not verify

## Who found it

A tester, a model, in Chromium.

## How it showed

The browser named the second pair `x (1).csv` and `x.csv (1).proof`, and `verify` found no proof beside the list.

## Cause

Every save of a list had one name, and a browser puts its number before the last dot.

## Fix

The name has the time of the save. Teaching both verifiers each browser's way of renaming was the other choice.

The readable receipt of a lift that may have closed a bar now also says that the app can be granted again, as the
console's line already did.

## Test

`ConsoleBreachIT` saves a case's list twice, and finds both pairs. The receipt's sentence has no test.

## Cost

Longer names.
