# L5, OA10: a hung archive mount holds up revokes, and is not reported

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

Two reads of archived receipts hung, and revokes on that node got no reply. A hung round of archiving showed no trouble,
and kept the node from stopping.

## Cause

Reads had no time limit, and shared two threads with revokes' replies. Trouble was set only when a round ended.

## Fix

Replies have their own threads. The archive is read on others, for at most 2 s, and a directory is passed over while a
read of it is overdue. A round that makes no progress for 15 s is trouble, and a stop waits 10 s for it.

## Test

`ArchiveTest.aReadMovesOnFromADirectoryThatHasStoppedAnswering`. It was not run without the fix. The first tester's
script now exits with 0, and the second's was not run again.

## Cost

Each read of the archive changes threads.
