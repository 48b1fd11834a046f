# R2: a frozen component's silence was put down to its host

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
One of two components on a healthy host was stopped for 6 s. The full receipt said "silent, with its host", and the
bundle "host silent", although the other component had answered.

## Cause
A roll call gives the cause `lease_expired` both to a component whose own lease ran out and to every component of a
silent table. The text looked at the cause alone. "No host reported in time" had the same mistake, when every
component's own lease had run out.

## Fix
All three places now ask whether the statement lists the component's table.

## Test
`ClaimsTest.aFrozenComponentsSilenceIsNotPutDownToItsHost` failed before the fix. `aSilentHostIsStillNamedAsTheCause`
holds the other side.
