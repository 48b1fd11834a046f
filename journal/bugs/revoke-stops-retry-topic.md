# KA1: one revoke stopped a retry topic

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A job was revoked during its back-off, and its partition stayed paused.

## Cause

The back-off ran inside the job's effect, so the task that resumes the partition was refused with the job.

## Fix

With only the innermost advice acting, the back-off is outside the effect. A `ListenerContainerPauseService` bean is
called outside it too.

## Test

`DeadLettersIT.aListenerWithRetryTopicsOutlivesAnOutageAndTheRevokeOfAWaitingJob`. On 0.3.0 it fails earlier, at the
outage, so its second half was not seen to fail by itself. It passes now under both versions of Boot. The tester's
script was not rerun.
