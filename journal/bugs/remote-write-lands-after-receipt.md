# A write to a remote store lands after the receipt

## Who found it
A reviewer, a model, who read the manual.

## How it showed
An effect sent its bytes to a server, whose machine acknowledged them. The server read them after the receipt. A network
file system was not tried. Its client in the kernel sends cached pages later still, even if their writer has died.

## Cause
A direct effect ends with its process, but the write goes on elsewhere.

## What is fixed
`NetworkFiles` syncs each write under a permit to a file on NFS, SMB, CephFS or GlusterFS. A file that stays open so has
nothing left to send when its permit closes, and a write that the server refuses fails at once.

A refusal of such writes was rejected, since the manual has encrypted values and checked exports kept there. A sync in
the background would take a failure that the program's own sync must see. One sync at an effect's end would be cheaper,
but an abort could then wait for any amount of data, and get its process killed. Mounts of object stores are left out,
because a sync may end or repeat their upload. `Files.copy` between paths is native, and is not synced.

## Cost
Each such write waits for the server, so small ones become far slower. Any other file costs one `statfs`, and a lookup
for each write. Neither was timed.

## Why no fix is possible for the rest
Pause the server just after its last check of a request. Nothing that the sender does can reach it, and it stores the
bytes when it goes on. The receipt could only wait for its answer, and would then have no deadline. A signed request
that expires, or a sync under the permit, makes the window smaller but leaves that pause.

The guard cannot refuse such writes either, because it cannot tell an object store from any other peer.

The manual now says that a safe client is no safe server, and asks for encrypted values in such stores. A late copy of
one of those cannot be opened.

## Test
`OpenBugsIT.storeThatIsSlowGetsNothingAfterTheReceipt` is an expected failure. `NetworkFilesIT` mounts a FUSE file
under GlusterFS's name, which passes bytes on only at a sync or a close. No real network file system was at hand, so the
other three are known only by their numbers in Linux's headers.

## Mounts of object stores
These had passed for local disks. A write, a copy or a move under a permit is now refused on any FUSE mount that is not known to be local or safe to sync, unless its path
is declared. That reverses the choice above for these mounts, because no sync protects them. A program that keeps encrypted values there needs one declaration.
SSHFS is synced. The lists of FUSE types are from memory of those tools, and none of them was run.

`NetworkFilesIT.mountOfAnObjectStoreTakesNothingUnderATicketUntilItIsDeclared` mounts its file under the name of s3fs, and failed without the fix. It costs
one more lookup for each write to a file's stream, and a `statfs` for each copy or move. A sync after a copy to a network file system was not built, since the test's mount is
one file, which a copy cannot replace.
