# One lost file of the archive takes the proofs of earlier eras

## Who found it

An independent tester, a model, on the running programs.

## How it showed

With both copies of the second era gone, no receipt of the first could be proved, and a kept checkpoint of it failed.

## Cause

A tile of the Merkle tree is stored in the era that fills it, and may cover millions of earlier leaves.

## Fix

At each level, only an era's first tile can have begun before it. A node keeps those when it drops the era, which is at
most 48 KiB, and reads them from its own store. The files are unchanged, and an earlier release ignores the extra records.

For an era that release 0.3.0 dropped, a node reads its file once, checks it against the era's digest, and keeps the same
records. It does one in each round of archiving, since an archive may be terabytes.

## Test

`ArchiveTest.aLostFileTakesNoProofOfAnEarlierEra`, which failed before the fix in both its forms.
The tester's script now exits with 0.
