# A transaction left its work on a pool's thread

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

A listener saved each job's row on a JDK executor. Bob's row got Ann's ticket too, and was gone after her revoke. A
later job was dropped as revoked. There was no fault.

## Cause

`Transactions` added itself to each manager, and Boot added it again because it was a bean of the listener's type. Each
transaction began two works, which were closed in the wrong order, so the first stayed on the thread.

## Fix

The listener is an inner object that is no bean.

## Test

`JobsIT.aPoolsThreadKeepsNothingOfAnEarlierJob`. It failed before the fix under both versions of Boot. The tester's
script exits with 0.
