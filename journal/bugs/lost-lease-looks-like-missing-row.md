# S7: a lost lease looks like a missing row

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Under Boot 4, `findById` with no lease gave an empty result.

## Cause
By a reader's account, Hibernate 7 takes an error of no known kind for no row.

## Fix
`FL002` is an `SQLTransientConnectionException`.

## Test
`DriverIT.aLostLeaseIsAnErrorThatFrameworksKnowAsPassing` checks the type alone, and does not run Hibernate. It failed
on 0.3.0, and passes now. The finder's script was not run again.
