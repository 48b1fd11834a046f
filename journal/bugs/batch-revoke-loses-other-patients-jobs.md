# P2: one revoke lost the other jobs of a batch

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A batch listener that logged each job's failure had all its later writes refused for one revoked patient, and its
offsets were committed.

## Cause

After a normal return the starter looked only for a lost lease.

## Fix

An attempt counts only if its effect was not aborted, nothing that it depends on was refused, and none of its tickets is
revoked at its end. See [jobs-and-refusals.md](../jobs-and-refusals.md).

## Test

`JobsIT.aBatchThatCatchesAnothersRefusalRunsAgain`. It failed on 0.3.0 under both versions of Boot, and passes now. The
tester's script, rerun under Boot 4, exits with 0.

## Cost

A job that finished just as one of its tickets was revoked may run once more.
