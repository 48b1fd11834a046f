# No key can be added after a restore

## Who found it

A model that tested the running system.

## How it showed

`keyring add` and `keyring create` failed with "the grant is in epoch 10000000", although the manual says to add a key
then.

## Cause

The commands named epoch 0 for the key's grant, and a restore raises every epoch.

## Fix

They look the epoch up first. The key's id is new and random, so no earlier revoke can have meant that grant.

## Test

`OperationsIT.receiptsOutliveNewKeysAndARestore` now makes a ring and adds a key. It was not run without the fix.

## Cost and what is left

Each command makes one more request.
