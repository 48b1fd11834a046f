# A restore undid a Consent's denial, and a portal's earlier end

## Who found it
Two independent testers, both models, who tried the fix for restores on real HAPI and log servers.

## How it showed
A Consent was updated into a denial after the backup, which ended a later-dated permit's grant. After the restore, with
every step of the manual followed, the denied app was live and the command exited with 0. The same happened to a denial
from before the backup whose text was edited later, and to a grant that a portal had ended early.

## Cause
`revoke --evidence` passed over the Consents' own revokes and all end dates, on the view that loading the Consents makes
them again. But the time of an update into a denial is only in the log's record, and a portal's end is in no Consent. A
restore also turns the record's versions into provisional ones, from which no denial's time was carried over.

## Fix
Those revokes are now sent again too. Sending them as any other would have barred every Consent that was renewed during
the gap. So their case holds the first revoke's time, and they bar only permits from before it. An end that a Consent
had named bars nothing.

A denial keeps the time that the restored record has for it. One that is first seen in a later version, and loses by its
old date, is named. It does not revoke, since that would be a revoke on a doubt.

## Test
`RestoredConsentsIT.aConsentsRevokeOrAnEndInTheGapStillBarsOnlyTheOlderPermits` and
`WithdrawnAccessIT.aDenialThatIsFirstSeenInALaterVersionIsNamedIfItLosesByItsDate`.

Checked again with the FHIR jar of release 0.3.0 in place of today's. These failed on it:
`aDenialThatIsFirstSeenInALaterVersionIsNamedIfItLosesByItsDate`.
