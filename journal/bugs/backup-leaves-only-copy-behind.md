# A backup to other storage left an era's only copy behind

## Who found it

Two testers, both models, on the running programs of 0.5.0.

## How it showed

While the backup storage was unmounted, a backup went to another. The nodes forgot the first, so its receipts got 500
even after it had returned.

## Cause

There was one setting, which each backup replaced.

## Fix

The log remembers former storages, and `backup --to` copies what is missing from them. The first try copied after the
backup had been taken, so the command still exited with 4 for a file that it had just fetched.

## Test

The acceptance test `ArchiveIT` failed on that first try. The tester's script holds.

## Cost, and what is left

The receipts return only with the next `backup --to`, which the message names. A backup to a directory that only one
node mounts still hides them from the others until then.
