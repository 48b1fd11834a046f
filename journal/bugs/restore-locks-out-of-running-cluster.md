# A restore locked the directory out of a running log

## Who found it

A tester, a model, who followed only the manual of 0.6.0.

## How it showed

An operator rehearsed `restore` beside the running log. It replaced the authority and the admin's token.

## Cause

Nothing asked whether the old log was off.

## Fix

The command refuses if the log in `client.json` answers, unless it is given `--old-log-is-off`. A first version waited 3
s for any answer. That slowed every true restore, and a cold client on a busy machine could have missed a running log.
It now dials the nodes first, and gives one that listens 15 s.

## Test

`RestoreStepsIT.aRestoreRefusesWhileTheLogAnswers`.

## Cost, and what is left

A log that this machine cannot reach passes for off.
