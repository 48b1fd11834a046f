# A late table's hold was reported and not placed

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

The operator lifted the hold that a first table had brought. A later table showed the app's bar. `recover apply` said
that it had held one app, and the app got a new ticket.

## Cause

The hold's idempotency key named only the recovery and the target. The command dropped the refusal of the repeat, and
counted what it had tried.

## Fix

The key names the lost log and the cell's value, so each further change is new evidence. The command counts the holds
that are open, and names those that it does not place again.

## Test

`GapEvidenceIT`. It was not run without the fix. The tester's script holds.

## Cost, and what is left

A table that 0.5.0 applied has other keys, so applying it again places its holds again.
