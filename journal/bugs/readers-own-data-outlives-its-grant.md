# M7: what a reader writes into a stored row outlives its grant

## Who found it

A model that compared the manual with its promises.

## How it showed

An app changed another app's row and was disconnected. The value that it wrote was still served.

## Cause

A row has one list of tickets, and a reader's never joins it unless the code says so.

## Fix

None. A row has one value for each column and one list of tickets, so such a write has three possible answers.

Refusing it unless the code says which tickets apply was tried, in `Inheritance.ofChangedRow`. It closed the leak. It
also failed five tests of `ChartsIT` and `DataIT` under both versions of Boot, 10 of their 72 cases. Each is an edit
that the manual allows, and `aRequestsBodySetsNoTickets` makes the very request that shows the leak and requires it to
succeed. So no rule that looks at the request or at the changed columns can pass both.

Adding the reader's ticket lets a disconnected app take the other app's whole row with it, which docs/promises.md rules
out. Hiding only the new value needs tickets and an older version for each column, which is a new stored format.

## Test

`ChartsIT.whatAReaderWritesIntoAStoredRowEndsWithItsGrant` is an expected failure.
