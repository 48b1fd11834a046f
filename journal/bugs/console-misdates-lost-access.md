# The console gave wrong times and reasons for lost access

## Who found it

Testers, which were models, in Chromium and with the command, on 04dc6709.

## How it showed

1. After overlapping holds, or a hold and then a revoke that did not close it, the time since which an app had had no
   access was too late.
2. A hold's time was its acceptance, although its receipt allowed work for 4 s more.
3. A recovery's doubt was put on grants that were given after it or confirmed, and not on those that `finish` ended.
4. A recovery was called a restore from a backup, and its gap ended too late.
5. A row left out a bar on a revoked grant and a held grant's end, and only 100 grants could be seen.
6. Work under a hold was called work on a revoked grant. A recovery's receipt said that a lift would end its hold.
7. A search for a patient listed every hold that her apps had ever had, even from before her grant.
8. The console asked for confirmation and then refused. It showed live and held grants in one colour, did not say that a
   hold had been lifted, could not bar an app, and took no reason for closing a hold.

## Cause

The console and the command each worked these out from too few facts. Only the last recovery was known to the API.

## Fix

[The node works them out](../grant-status.md), and marks each gap that is a recovery's. A search says which receipt closed
each hold. The form is offered only to a token that may use it, and checks the target before it asks.

## Test

`GrantStatusIT` runs random histories with two recoveries and a restore on real nodes, and compares each answer after
each step with a model that follows access forwards. `ConsoleHoldsIT` and `ConsoleRestoreIT` check the page, and
`EvidenceIT` the command. `ConsoleRestoreIT` had demanded the doubt on a confirmed grant, and now forbids it.

## What is left

The fleet's page says "held or revoked" while any hold is open, since a token with only `monitor` cannot read the receipt.
