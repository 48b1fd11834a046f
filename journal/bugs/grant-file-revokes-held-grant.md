# A file of grants revoked a held grant

## Who found it
A model tester, on release 0.5.0.

## How it showed
A repeated file turned a `(withdrawn)` hold into a revoke, so the replacement got a new ticket.

## Cause
Every grant request closed a connector's hold.

## Fix
A request now closes only a hold that it names, and a file names only `(in doubt)` holds, which it can close only once
their grant has ended.

## Test
`ConsentIT.aFileOfGrantsLeavesAWithdrawnGrantToItsReplacement`. I made no run without the fix. The tester's script now
holds.

## What failed, and wrong guesses
My first fix looked every row up before sending it. That doubled the calls and left a race, so I removed it when the
log's change arrived.

## Cost
A file no longer lifts an `(unconfirmed)` hold. A node of an earlier release still closes holds by itself.
