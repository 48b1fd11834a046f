# KA6: a recoverer that stores jobs blocked its partition

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A recoverer that parks failed jobs in a protected table was refused for ever, for a revoked job that could not be
deserialized and for a record with no ticket.

## Cause

Spring delivers a record again for as long as its recoverer fails.

## Fix

A revoked job whose recoverer is refused is skipped. The record with no ticket is still open: it cannot be stored, and
passing over it would lose it.

## Test

`JobsIT.aRevokedJobThatCannotBeParkedIsSkipped`. It failed on 0.3.0 under both versions of Boot, and passes now.
`aRecordWithNoTicketThatCannotBeParkedBlocksNothing` is the expected failure for the open half. The tester's script was
not rerun.
