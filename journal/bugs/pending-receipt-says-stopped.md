# R8: a pending receipt said that a silent component had stopped

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A roll call can come before the seal. The pending receipt's page then said "A silent one has stopped all the same",
under the heading "Stopped, but silent".

## Cause
The roll call's words assumed a complete receipt.

## Fix
A pending receipt has neither claim. The rest of R8 says nothing false, and is left.

## Test
`ClaimsTest.aPendingReceiptDoesNotSayThatTheSilentHaveStopped` failed before the fix.
