# An enrolled host was stuck after a restore, with no reason given

## Who found it

A tester, a model, who tried other systems' bug reports on 0.6.0.

## How it showed

`credential join` said only that the directory held a credential.

## Cause

One message served two causes.

## Fix

It says that the credential is of another authority, and what to do. Enrolling again unasked was rejected. A wrong
`--authority` would move a serving host to another cluster, and after a restore each host's table must be removed by
hand anyway.

## Test

`RestoreStepsIT.aRecoveryJudgesEachHostByItsNewestCredential`.

## Cost, and what is left

Not timed.
