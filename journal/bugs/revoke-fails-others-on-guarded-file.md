# A revoked job's write failed others over a guarded file

## Who found it
An independent tester, a model, during work on release 0.4.0.

## How it showed
A revoked job wrote to a writer over a `GuardedFile`, and every other open job that had used the writer failed. The
script of printed-record-lost-in-outage once lost a job to an exception that was no refusal, probably for the same
reason, and held after this fix.

## Cause
A failure beneath a buffer fails all who share it, but over a guarded file the buffers hold nobody's bytes.

## Fix
Such a failure is only its own job's, unless a compressor, a cipher or an object stream is in between.

## Test
`GuardedFileIT.revokedJobsWriteFailsNoOtherJobThatSharesItsWriter`. Without the fix, that failed. The tester's script
then exited with 0.
