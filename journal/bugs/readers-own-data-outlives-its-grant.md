# M7: what a reader writes into a stored row outlives its grant

## Who found it

A model that compared the manual with its promises.

## How it showed

An app changed another app's row and was disconnected. The value that it wrote was still served.

## Cause

A row has one list of tickets, and a reader's never joins it unless the code says so.

## Fix

None. No code was tried, because each of the three possible answers to that request breaks something. Adding the
reader's ticket lets a disconnected app take the other app's whole row with it, which docs/promises.md rules out.
Refusing the write fails every edit by a reader that 0.3.0's manual allows, including those that only set a flag, and
`aRequestsBodySetsNoTickets` requires the very same request to succeed. Hiding only the new value needs tickets and an
older version for each column, which is a new stored format.

## Test

`ChartsIT.whatAReaderWritesIntoAStoredRowEndsWithItsGrant` is an expected failure.
