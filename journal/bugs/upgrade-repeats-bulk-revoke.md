# A revoke file from 0.4.0 acted again after the upgrade

## Who found it
A model tester, on release 0.5.0.

## How it showed
The same command revoked a consent that had been given since, and exited with 0.

## Cause
Release 0.5.0 changed a run's name, and with it the idempotency keys. It looked only for records, which 0.4.0 never
wrote.

## Fix
The first file with given rows sends them under the name that 0.4.0 used.

## Test
`BulkResultsIT.aFileThatRelease040HasSentEndsNoLaterConsent`. I made no run without the fix, and had no time to rerun
the tester's script.

## What failed, and wrong guesses
I looked for a way to ask whether the old key was used, but each such request could act.

## Cost
It holds only while the log remembers the key, and for a token of the same name, as under 0.4.0.
