# A refused resume blocked a thread of the service

## Who found it

A model tester, on the running programs of 0.5.0 (SC3).

## How it showed

Four readers that got the documented 409 blocked all four threads of a service.

## Cause

The headers were checked after the service had been asked, and nothing closed its answer.

## Fix

They are checked first, where malformed requests are.

## Test

`GatewayIT.aRequestThatIsRefusedForItsHeadersOccupiesNoThreadOfTheService`, which failed on 0.5.0's jars.

## Cost

None.
