# A withdrawal that was stored last lost to an earlier save

## Who found it
A model tester, on release 0.6.0.

## How it showed
A plain server took 2 s to store a withdrawal, and a portal saved the active Consent meanwhile. The withdrawal got 200,
and the grant was live.

## Cause
A write counted from its last hook, but HAPI's own provider stores after that.

## Fix
A write that the provider still shows counts from the moment of that reading. A sweep does the same for a write whose
server has died, so a later write no longer deletes the earlier one's note.

## Test
`HapiServerIT.aWithdrawalThatIsStoredLastWinsThoughAnotherWriteBeganLater`. I did not run it without the fix.

## Cost
An overtaken write's note stays for ten minutes, and each look at a note reads its id's record. That was not timed.
