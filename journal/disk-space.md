# Disk space

A node whose disk was 98% full gave no warning before it stopped, and no metric gave free space. At the peak a node gains about 70 GB a day.

Each node now looks at its disk once a second, on a thread of its own, since `statfs` can hang with the disk. The state travels as one of the node's warnings, which probes already carry to every
member. So no message or entry changed, and an older node simply never says that it is short.

- **Who refuses.** One full node costs no work, so refusing grants for it would turn a minority's fault into an outage. They are refused only if the running nodes with room are no majority.
- **Moves of an end are requests to grant.** A flag in the entry would let the ledger tell them from new grants, but older nodes could not apply it. Passing every item that has an end would pass most
  new grants too. So the node that takes the request looks its targets up first, and only while disks are short.
- **The reserve is a threshold and no ballast file.** A file would also hold against other programs on the disk, but the node would have to delete it before a failed write, which is fatal. Not built.
- **The status goes by bytes, and only the alerts by time.** A trend over less than ten minutes follows compactions and other users of the disk. It was not measured how well an hour's trend predicts.

5 GiB is about 80 million revokes, by the measured 64 bytes each. That is two hours of the peak, or four days at 200 a second.
