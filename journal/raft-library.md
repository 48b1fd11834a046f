# The Raft library, and the parts of it that we replaced

## The choice

A trial before this code compared three libraries on three JVMs over loopback. Its figures:

| | Ratis 3.3.0 | SOFAJRaft 1.4.1 | MicroRaft 0.9 |
| --- | --- | --- | --- |
| p50 / p99 at 1,000 entries a second | 3.2 / 5.0 ms | 1.5 / 2.5 ms | 1.1 / 2.6 ms, on a minimal store |
| failover after SIGKILL | 609 to 978 ms | 417 to 714 ms | 2 to 3 s at its real timer settings |
| a follower with an old disk | stuck | repaired | stuck |
| a voter with an old disk | entries lost | entries lost | entries lost |

We took SOFAJRaft and did not repeat the trial. The last row is why there is a
[start gate](start-gate.md). Elections, replication, joint consensus and snapshot installs are the
library's. Reading its source before using it led us to plug in our own parts around them.

| part | why the library's would not do |
| --- | --- |
| Transport | Bolt brings Hessian, binds every interface and serves admin calls. See [log-transport.md](log-transport.md) |
| Vote file | It has no checksum, so a flipped bit is a different term |
| Log store | It logs a failure's cause and returns false. It leaves RocksDB to drop all that follows a damaged record, silently. `reset` writes an entry of term 0. Ours is a thin layer on the same RocksDB |
| Entry checksum | Its CRC-64 runs in Java, and again whenever a stored entry's term is looked up. We store a CRC-32C with each entry instead, and TLS covers the wire. This was decided by reading, not measured |
| Snapshot checksums | It has a field for them and verifies nothing |
| Snapshot timer | It knows only time, and would drop the entries that an installing follower needs next |

Five private fields were reached by reflection at first. [fast-failover.md](fast-failover.md) says what took their place.

## Surprises

- It installs a handler for SIGUSR2, which the JVM uses for profiling, and writes files into the working
  directory on each signal. There is no switch. `NoSignalHandler` makes the installation fail.
- Its generated protobuf code predates a fix for slow parsing of unknown fields, and the runtime warns of
  that. Only authenticated log nodes reach those parsers, so we silence the warning.
- Its timers tick every millisecond, which cost an idle leader 6.7% of a core. They now tick every 10 ms.
- A cancelled install leaves its half-copied file to the next install. Our first check would have called
  that damage. Unlisted files are now removed.

## Damage

Any damage sets the whole directory aside and makes the node an empty disk, which the gate already
handles. Repairing only the damaged part would be quicker, but is a second recovery path to get right.

Two traps followed. If every node finds damage, all start empty and would found a new cluster; a
`repairing` marker that outlives restarts prevents that. And unchanged snapshot files are not read again,
so a leader could send a rotten one for ever; the sender now checks as it sends, and stops itself.

RocksDB forgives a last record that is cut short, but takes one that ends in zeros or stale bytes for damage, and its other
modes forgive damage anywhere. We first parsed its write-ahead log to tell the two apart, which an upgrade would have broken silently.

| option | verdict |
| --- | --- |
| Our own segment files | Not built: a new stored format and a migration, which would itself have to read a torn log |
| Open read-only in two recovery modes, and call it damage if skipping bad records gets further | Not enough alone. Skipping drops the rest of a 32 KiB block, and so hides the writes behind a bad one |
| **That, and a note of the last sequence number known to be synced** | Chosen. The note is written before each write and never synced, so it costs no sync. The cases of the old test give the same answers |

What is left: after a power cut the note may be up to the kernel's write-back delay behind. Rot in the last block at that same moment
is then taken for a torn write. The node has an old disk, which the gate handles.

A full disk was tried on a 48 MiB tmpfs. The leader stopped with "No space left on device", the others
went on, and it caught up without repair once there was room. CI only injects the error. Nothing here
cuts real power: `CrashIT` kills every process, and another test shows that nothing commits before a
majority's syncs return.

## Fetching snapshot chunks ahead stays
It had no measurement of its own, so it was to be deleted. I first timed an empty node's install of a 128 MiB snapshot, with three nodes in one
JVM and 20 ms of delay injected on every link, on a busy machine, three runs each in turn. With eight chunks ahead it took 1.7, 1.8 and 2.0 s;
with none, 7.3, 7.6 and 7.6 s. A leader keeps its log only so long for a follower that installs, so four times the speed is worth 35 lines.
