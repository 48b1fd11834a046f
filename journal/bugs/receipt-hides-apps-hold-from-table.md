# A receipt hid an app's bar from a host's table

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

An app was revoked and then barred in a recovery's gap. `recover apply` got a table and the first revoke's receipt. It
neither held nor named the app, which then got a new ticket. Repeating the revoke by hand had the same result.

## Cause

The log listed only the apps that no revoke had touched since the recovery. So each step changed what the next one
compared the tables with.

## Fix

A recovery records each app's cell as it finds it, and the log lists every recovered app with that cell. Reading the
tables before the receipts would not have mended the revoke by hand.

## Test

`GapEvidenceIT`. It was not run without the fix. The tester's script holds.

## Cost, and what is left

An app's row has a new field. A recovery that 0.5.0 prepared lacks it, so there an app is still compared with its
present cell.
