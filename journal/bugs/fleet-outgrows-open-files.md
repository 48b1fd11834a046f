# A growing fleet used up the nodes' open files

## Who found it
A tester, a model, from other systems' bug reports, on release 0.5.1.

## How it showed
With 1,024 files for each node and 900 hosts, all three nodes stopped with "Too many open files".

## Cause
Only callers had a share of the limit. Agents' links, knocks and the ledger's tables each had a fixed limit of their own.

## Fix
`OpenFiles` gives each of the four a share, and a node does not start with under 1,024. Callers went from a half to a third, which
at the shipped 65,536 is still above their own limit. There, knocks go from 20,000 to about 10,800.

Counting a connection when its own thread first sees it would not do, since that thread may be busy with handshakes while the
listener accepts more. So `AcceptLimit` counts on the listener's thread.

The Raft log's own database kept every table open, and each start adds one that is never merged: 107 files after 100 starts,
in `TornWriteTest.aLogOfManyTablesKeepsFewOfThemOpen`. It now keeps about 64.

The port for other nodes has no limit. Only members dial it, with at most 20 connections each.

## Test
`LeakedConnectionsIT.soDoThoseToTheAgentsPort`. In the tester's script no node stops any more, and 751 of the 900 hosts are
turned away, with a warning that names the remedy.

## Cost
One atomic step for each connection. Not timed.
