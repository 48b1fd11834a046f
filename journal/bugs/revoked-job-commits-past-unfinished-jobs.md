# P3: a skipped job committed the unfinished jobs before it

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

With manual acknowledgements and a worker thread, a revoked job committed 20 valid ones that had not run, and a kill
lost them.

## Cause

The starter acknowledged a skipped job at once, which commits every earlier offset.

## Fix

`Acknowledgments` holds a skipped job back until the last call that ran on its partition has been acknowledged.

## Test

`JobsIT.aSkippedJobCommitsNoUnfinishedOne`. It failed on 0.3.0 under both versions of Boot, and passes now. The tester's
script, rerun, exits with 0.
