# A shared cache stored an encrypted field that could never be opened

## Who found it

An independent tester, a model.

## How it showed

After a `Serializable` entity with an `EncryptedText` was cached, each hit failed with 500.

## Cause

The copy has lost its row, without which it does not open. The cache refused only a `GuardedEntity`.

## Fix

The stream that writes an entry refuses both classes, wherever they are in the value, and names the remedy.

## Test

`EncryptedColumnsIT.aSharedCacheRefusesAValueWhoseCopyWouldNotOpen` failed with the starter of 0.5.0, under both
versions of Boot. The tester's script now holds.

## Cost

Such a method now fails at its first call, and no longer at its second.
