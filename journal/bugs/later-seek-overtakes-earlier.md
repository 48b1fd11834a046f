# A second refused task could lose its way back

## Who found it

An independent tester, a model, who read a fix.

## How it showed

It was read and not run. While a partition was being fetched again for one refused task, an earlier job's task was
refused. The records of the first fetch could pass for those of the second, and the earlier job was lost.

## Cause

The listener guessed from its records' offsets whether a seek had happened. Seeks went through the container's queue,
and finding that queue took the container's life-cycle lock, which a start holds while its consumers come up.

## Fix

The consumer's own thread now seeks before each poll. That poll's records start a new pass only if the way back is still
the one that it sought. A refused task takes no lock of Spring's.

## Test

`JobsIT.aTaskThatIsRefusedDuringTheFetchForALaterOneRunsAgainToo` holds the first fetch until the second refusal. It
fails if `Redeliveries.wentBack` does not compare the way back.
