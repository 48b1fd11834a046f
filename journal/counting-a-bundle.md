# Having a majority count a bundle

## The problem
A bundle's manifest lists its leaves, and is itself in the signed log. That shows that nothing was dropped after the
export. It does not show that the node which wrote the manifest listed the whole case, although a proof is promised to
need a majority.

## Options
Only the last was built. The others fail on paper.

| Option | Why not |
| --- | --- |
| Check the manifest when it is applied | It reads up to 200,000 revokes, perhaps from the archive, on the path of every revoke. |
| Check it before signing a checkpoint that holds it | Any receipt's export gets such a checkpoint signed, and one false manifest would end all proofs. |
| A second note, the tally, that the same nodes sign after gathering the selection | Chosen. |

## Two ways round it
A node could name a lower `through`, for which a short bundle is true. A limit on how far `through` may lag would refuse
an honest export that reads a slow archive. So the tally states a time instead: that of the export, or of the first
revoke of the selection that the bundle lacks. The exporter takes the early edge of that moment and the checkers the late
edge, so they agree even if only a checker holds a revoke that came just after the manifest.

A node could also hand out a bundle with no tally, as earlier releases did, and those must still verify. The first build
only had the verifiers say so in capitals. I had ruled out a mark on new manifests, since a dishonest leader could write
an entry of the old version. A second reader, a model, saw that this left the bug in place with a warning. The mark now
comes from the ledger's own state: once it has applied any entry of version 4, every manifest's leaf demands a tally,
whatever entry brought it. No older node can follow the log from then on, so an honest export always has one.

## Cost
Every node now does the gathering that one did, on a thread of its own and one bundle at a time, so a node may hold two
fifths of its heap for bundles in place of one. An export takes about two gatherings in a row. That was not timed.
Verifiers of 0.3.0 refuse the new format.
