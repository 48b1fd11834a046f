# KA6: a recoverer that stores jobs blocked its partition

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A recoverer that parks failed jobs in a protected table was refused for ever, for a revoked job that could not be
deserialized and for a record with no ticket.

## Cause

Spring delivers a record again for as long as its recoverer fails.

## Fix

A revoked job whose recoverer is refused is skipped. A record with no usable ticket can never be stored in a
protected table. If its recoverer fails for that reason, `Recoverers` logs its offset and passes over it, as Spring's
default handler does. It stays in its topic. After any other failure, it is delivered again.

## Test

`JobsIT.aRevokedJobThatCannotBeParkedIsSkipped`. It failed on 0.3.0 under both versions of Boot, and passes now.
`aRecordWithNoTicketThatCannotBeParkedBlocksNothing` was an expected failure, and passes now. The tester's script was
not rerun.
