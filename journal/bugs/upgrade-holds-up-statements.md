# A long transaction made protect.sql hold up all other statements

## Who found it
The black-box check of an upgrade from release 0.3.0, which a model ran.

## How it showed
The script took over 26 s in silence. All that time, statements on its tables waited for 0.5 s of every 0.6 s.

## Cause
`lock_all` lets go after half a second, so that no component fails as a deadlock, and tried again 0.1 s later. Its
request stands in the lock's queue, ahead of every later statement.

## Fix
After a failed try it names the transactions that held a lock throughout, and waits for their end without asking for any
lock. Its pauses also double, up to 2 s. The server cannot see that wait, so it fails as a deadlock itself if one of
those transactions waits for it.

## Test
`OwnersIT.theScriptNamesALongTransactionAndHoldsUpNobodyUntilItEnds` and the test after it. Both failed before.
