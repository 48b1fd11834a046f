# A power cut after `recover start` emptied the authority

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

`authority.pem` and the former keys were empty, so no command reached the new log and a second run failed. A saved
bundle was gone too.

## Cause

Those files were copied or written with no sync.

## Fix

`DurableFiles.keep` syncs a file and its directory. The cluster's directory, a token's profile, and saved receipts,
bundles and reports use it.

## Test

Only the tester's script, which needs root and a loop device.

## Cost, and what is left

Not timed.
