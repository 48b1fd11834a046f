# Evidence acted again for a token of another name

## Who found it

A tester, a model, on the running programs.

## How it showed

A second operator gave the same receipts to `revoke --evidence`. A lifted hold came back, and a revoke was sent twice.

## Cause

The commands relied on idempotency keys. Each of those belongs to one token's name, and expires.

## Fix

`EarlierRuns` first asks the history. A revoke counts as repeated if its target was later revoked under the same case. A
hold is known by its reason, which names the lost receipt, or the lost log and the cell's value.

A record on the operator's disk, as the tester proposed, would not reach a second machine. Keys shared by all tokens
would let one caller use up another's.

## Test

`GapEvidenceIT` repeats `recover apply` with a colleague's token, and counts the receipts. It caught the first
attempt, which still repeated the revokes of apps that tables show.

## Cost, and what is left

A run makes a search for each target, or reads every receipt since the gap if it has over 200. That was not measured.
Two operators who run at the same moment can still both act, which only doubles a hold or a revoke.
