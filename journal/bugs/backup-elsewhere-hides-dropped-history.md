# A backup to one node's own disk hid old receipts from the others

## Who found it

A tester, a model, with 8.5 million revokes and a private mount.

## How it showed

After `backup n2 --to DIR`, where only n2 mounted that directory, the other nodes answered 500 for dropped receipts.

## Cause

Nodes read only the newest backup storage. The former ones were remembered, but only the next backup used them.

## Fix

Readers try every former storage after the present directories. They never write there. Refusing the backup was
rejected, since an operator whose storage is away needs one most.

## Test

`ArchiveTest.aFormerStorageServesWhatThePresentOneLacks`.

## Cost, and what is left

A request for an era that is nowhere tries each former storage, and can wait 2 s for each one that hangs.
