# T37: the driver's error leaves a run unchecked

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
`executeQuery` of an `INSERT ... SELECT` threw, and its copy was committed.

## Cause
Any failure was taken to have failed the transaction.

## Fix
A run that the server finished is checked, and the driver's error is thrown afterwards. A run that is left unsettled in
any other way is rolled back.

## Test
`CopiesIT.aRunThatTheDriverComplainsOfIsCheckedToo`. It failed on 0.3.0, and passes now. The finder's script now holds.
