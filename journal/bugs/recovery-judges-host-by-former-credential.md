# A recovery judged a host by a former credential

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

A host had been issued a credential and later enrolled. With its present credential withdrawn, it got a new one. With
only its former one withdrawn, it got none.

## Cause

The command asked only about the credential in `hosts/NAME`.

## Fix

A host is judged by its newest credential, among the directory's and the log's records. "Any that is not withdrawn"
would have readmitted a host that had enrolled twice, and "none that is withdrawn" would have left out every host that
was ever readmitted.

## Test

`RestoreStepsIT.aRecoveryJudgesEachHostByItsNewestCredential`.

## Cost, and what is left

The log dates an enrolled credential only by its last renewal, to within about two seconds. One that was renewed after
its successor was issued passes for the newer.
