# Spring Batch stored a revoked value in a failure's message

## Who found it

An independent tester, a model.

## How it showed

A step failed to parse a value 6 s after its receipt. The exception quoted it, and it was written to two tables that
have no tickets.

## Cause

The `JobRepository` runs outside the work, so that it can record such a failure, and got the stack trace unchanged.

## Fix

`BatchRecords` keeps only the classes and frames of an exit description that holds a stack trace. It does so for every
job, since a step's transactions and parts may have ended, and their tickets with them. A description with no stack
trace is the application's own, and stays.

## Test

`WiringIT` has the case `batch`, on a stand-in for Spring Batch, and failed with the starter of 0.5.0. The tester's
script uses Spring Batch 6.1, and now holds.

## Cost

Operators find a failure's message only in the log.
