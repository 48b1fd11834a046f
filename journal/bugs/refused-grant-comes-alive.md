# Fixed: a grant that the client had reported as refused came alive

## Who found it
A tester, a model, once under load and then three times of three by a script.

## How it showed
A caller named an epoch that had not come. The client's first try was delayed, and its second got 409. The patient revoked, the first try arrived, and the grant was live.

## Cause
A grant without an end has no key, since it names its epoch and so loses to any revoke. That is false while its epoch is still to come.

## Fix
If a call without a key has been sent more than once, and the log says that its epoch is lower than it named, the client fails it as `unavailable`. That is the one error after which a
request may still take effect. It goes for a batch too.

A key on every grant with an epoch above 0 would stop the copy itself. It was not chosen, since every grant after a restore has such an epoch, and each key is a stored row.

## What is left
The copy still takes effect, and the caller is now told that it may. By the code, a copy of a grant that a hold refused can likewise take effect after the lift. That undoes no revoke, and the manual says so.

## Test
`ClientFailoverTest.aGrantThatCameTooEarlyIsNotCalledRefusedWhileAnotherTryMayArrive`.
