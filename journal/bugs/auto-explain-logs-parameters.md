# T17: auto_explain logs parameters

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A parameter was in the server's log, in a plan's filter.

## Cause
Nothing looked at that module's setting.

## Fix
`hide_values` turns it off for the role, and the set-up's check requires that.

## Test
`SetUpIT.noPlanWithItsParametersIsLogged`. It failed on 0.3.0, and passes now. The finder's script now holds.
