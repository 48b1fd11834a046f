# A clock that had been ahead barred every withdrawal

## Who found it
A model tester, on release 0.6.0.

## How it showed
A plain server stored a permit while its clock was a day ahead. With the right time, each withdrawal, deletion and
denial of it got 409.

## Cause
A plain server's versions were ordered only by its clock.

## Fix
A write's stamp now follows the last one of its id, as for [a slow server](hapi-slow-clock-drops-denial.md).

## Test
`HapiServerIT.aServerWhoseClockWasAheadBarsNoWithdrawal`. I did not run it without the fix.

## What is left
The withdrawal then bears that later time, so a new consent to the same grant can get 422 until it has come.
