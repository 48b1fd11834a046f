# H33: a function ran on a revoked value

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
`Ticketed.of(tickets, value).map(f)` ran `f` after the receipt.

## Cause
Such a value had no guard to check with.

## Fix
It is checked by any open guard of its cluster. A new parameter for the guard would have left every existing caller
unchecked.

## Test
`HandOffsIT.functionIsNotRunOnAStoredValueThatIsRevoked` failed with the jar of 0.3.0. Its script then exited with 0.

## Cost
Deriving from such a value now throws while there is no lease.
