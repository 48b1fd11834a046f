# P19: an outage lost the sends of committed jobs

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A send from a transaction's event was refused, Spring logged that, and the job was committed: 5 jobs in 5 outages.

## Cause

A send needs more of the lease than a listener does, and its refusal was noted nowhere.

## Fix

A refused send is noted in its work, and the job waits and runs again.

## Test

`JobsIT.aJobThatCatchesARefusedSendRunsAgain`. On 0.3.0 it failed under Boot 4 and passed under Boot 3, since the old
code has only 0.4 s in which to go wrong. It passes now under both. The tester's script, rerun, exits with 0.
