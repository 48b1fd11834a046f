# An exporter's fast clock made an old export pass for a new one

## Who found it
A model tester, on release 0.6.0.

## How it showed
An export whose stated time was ten minutes ahead revoked a held grant that had a replacement.

## Cause
That time was compared with the server's stamp and with the loader's clock, as if all three were one.

## Fix
The stated time counts against a stamp only if some Consent in the export bears a later stamp too, or if it is 14 hours
later. That is the error of a clock that takes its local time for UTC. Against the time of a load, only `--exported`
counts without that margin.

## Test
`ExportProofIT.aFastClockDoesNotMakeAnExportNewerThanAWithdrawal`. It fails on the jars of 0.6.0.

## What is left
For a version with no stamp, `--exported` is the operator's word, and a wrong one still revokes.

## Cost
On a server with no later write, such a hold is settled up to 14 hours later.
