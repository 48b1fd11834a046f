# S6: a cron job's runs inherited each other's tickets

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

Each run had the tickets of all earlier ones, so one revoke failed the job for ever.

## Cause

Spring schedules the next run from inside the last, whose work was taken for the submitter.

## Fix

A recurring task is wrapped once, at the scheduler's methods, and reports nothing back.

## Test

`ChartsIT.aCronJobsRunInheritsNothingFromTheLast`. It failed on 0.3.0 under both versions of Boot, and passes now. The
tester's script, rerun, exits with 0.
