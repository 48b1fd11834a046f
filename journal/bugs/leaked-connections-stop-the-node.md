# A caller's unclosed connections stop a node

A tester, a model, left 4,100 connections open to a node that could open 4,096 files. The log's next file failed, and the
node stopped. The API's limit on connections followed only the heap.

Callers now get at most half of the process's descriptors. To refuse a start with a low limit was rejected, since a small
cluster runs well with one. Connections that are still in their handshake, and agents, are not counted against that half.

`LeakedConnectionsIT` runs a node with 1,024 descriptors, and failed before the fix.
