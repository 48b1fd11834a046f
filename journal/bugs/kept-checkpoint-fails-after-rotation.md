# O13: an auditor's kept checkpoint failed after a rotation

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
With the `withdrawn` lines of `key rotate` in the key file, `checkpoint kept.json` exited with 1 on an unchanged
history. `verify --checkpoint` and the second verifier had the same mistake.

## Cause
The kept checkpoint was checked like a new proof, against keys that had been withdrawn since.

## Fix
The auditor vouches for what they kept, so it needs only the cluster's endorsement. The newer checkpoint is still held
to the whole key file.

## Test
`EvidenceIT.aKeptCheckpointOutlivesTheWithdrawalOfItsKeys`.
