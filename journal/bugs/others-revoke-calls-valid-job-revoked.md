# H5: another patient's revoke was called the job's own

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
After one writer of a shared socket or cipher was revoked, 100 of 100 later jobs of a live patient were refused as
`REVOKED`.

## Cause
The output threw the earlier refusal for good, and `run` unwraps any refusal among an exception's causes. The cipher
also remembered 32 writers, whether or not it kept any of their bytes.

## Fix
An output names a refusal as its cause only if the ticket is among the caller's. That also keeps `Refused.find` right,
which a filter in `run` would not have done. A connection that was reset for a lapsed lease gives a plain `IOException`
too, so that nobody retries on it for ever.

## Test
`SocketQueuesIT.revokeOfAnEarlierWriterIsNotCalledALaterJobsOwn` and
`DeferredOutputIT.streamCipherKeepsNothingForARevokeToStop` failed with the jar of 0.3.0. Its script then exited with 0.
