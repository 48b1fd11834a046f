# K31, fixed as far as room allows: a backup lacks the archived receipts

## Who found it

A reader of the journal and the manual of release 0.3.0, a model.

## How it showed

After the loss of a site with its archive, a backup that had exited with 0 could not bring the older receipts back.

## Cause

A backup only listed the archived files.

## Fix

The node copies each file into the backup, and checks the copy against the era's digest. It tries each directory in
turn, through the readers that give up on a hung mount. The copies have checksums of their own, so that a bad one does
not stop a restore, and no node is given them as data. `restore` says when the backup has files that the archive lacks.

A large archive cannot be held: it exists because the history outgrew the node's disk, at about 800 GB a year, and a full
disk stops the node. So the copies get 2 minutes and half of the free room. Beyond that `backup` exits with 4, unless the
operator has taken the archive over with `--without-archive`. Nothing can bring back a file whose every copy is gone.

A further design was weighed and not built: `backup` copies what its destination lacks, and a node drops an era only once a
backup holds it. A third archive directory on the backup's storage already does just that, at any size, and the manual now
says so. To require it would only move the loss from two storages to three, and fill the nodes' disks at sites that have two.

## Test

`ArchiveIT` restores from a backup after the loss of both directories. `ArchiveTest.aBackupsCopyOutlivesTheLossOfTheArchive`
and `aBackupLeavesTheNodeRoomOnItsDisk` cannot be compiled without the fix. `aSavedStateOutlivesTheLossOfTheArchive`
remains an expected failure, for a backup without the copies.

## Cost

A backup takes as much more room as the archive has. Scripts that back up a large archive need the new option.

## With backups and no archive

Release 0.5.0 dropped an era once the backup storage held it, so with no archive that storage had the only copy. A
reader of the manual, a model, pointed that out.

A node now writes the era as a plain file beside its history before it drops it. It reads that file if the storage
fails, repairs the storage from it, and deletes it once an archive has sound copies. Never dropping without an archive
would have been simpler, but would have put all history back into every snapshot and backup.

`ArchiveTest.withNoArchiveTheLossOfTheBackupsLosesNoReceipt` shows it. The cost is that only an archive now frees the
nodes' disks. A node that lacks the files, as after an upgrade, fetches them only while half of its disk is free, and
otherwise reports that.
