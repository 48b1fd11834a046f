# Disks filled with no warning

Found by a model's stress test. Nothing showed a node's free space until it stopped. Nodes now [publish it, warn, and keep a reserve](../disk-space.md). Tests: `FullDiskIT` and `DiskSpaceTest`.
