# Proofs left out a recovery's gap

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

Neither verifier named the gap for a bundle whose revokes all came before it, or for a confirmation's receipt.

## Cause

A bundle knew of recoveries only through its own revokes, and the text for a lift ended early.

## Fix

The ledger puts all gaps into the manifest of a log that has been recovered, so they are signed. Both verifiers print
them, and the recovery of a lift.

## Test

`GapEvidenceIT`. It was not run without the fix. The tester's script holds.

## Cost, and what is left

Such a bundle has format 5, which older verifiers refuse. Other bundles keep their formats.
