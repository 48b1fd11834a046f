# A deleted Consent's ticket came back on another server

## Who found it
A model tester, on release 0.6.0.

## How it showed
A plain server died just after it had stored a deletion. The patient consented anew under that id at another address,
and the old ticket worked.

## Cause
The other server would not take a missing Consent for a stored deletion, since it might have a store of its own. It
learned that from the new write, but only after applying that.

## Fix
It draws that conclusion before it weighs the new write.

## Test
`HapiServerIT.aDeletionWhoseServerDiedAtAnotherAddressIsNotUndoneByTheNextPermit`. I did not run it without the fix.

## Cost
There is no further call.
