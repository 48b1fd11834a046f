# What a listener's task read was missing from its rows and records

## Who found it

An independent tester, a model, who ran a real service on the fixes for 0.4.0.

## How it showed

A job ran on a JDK executor, read another grant's row, and sent or saved its text. The copy had only the job's ticket,
and outlived the row's grant.

## Cause

Only Spring's executors began a work for a task. Elsewhere a read was reported to the giver, and each place that asked
for the thread's work found none.

## Fix

`HandOff` has its permit's owner begin a work for every task, on whichever thread.

## Test

`JobsIT.whatATaskSavesOrSendsGainsTheTicketsOfWhatItRead`. It failed before the fix under both versions of Boot. The
tester's script exits with 0.

## Cost

Such a task's write now fails, and names the remedy, if its work has read data of several grants.
