# W6: a revoked scope was shown as live

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Two scopes were revoked, and one was granted again. A search for the other said "the grant is live now". That text also
replaced "1 declared component absent".

## Cause
The patient's history has every scope, and the console did not filter it. The remark took the place of the whole
verdict.

## Fix
Grants are filtered by the scope that was searched for, as a set of words. The verdict lists every reservation, and says
how many of a revoke's grants are live.

## Test
`ConsoleVerdictsIT.oneScopeThatIsGrantedAgainHidesNeitherTheOtherNorAnAbsence` failed before the fix.
