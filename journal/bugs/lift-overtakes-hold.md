# A grant was free for a moment between two holds

## Who found it
A model that worked on another part, by reading `TableFeed`. No run had shown it.

## How it showed
A grant is held, its app is held, and the grant's hold is lifted. The log holds the grant throughout. A host that is over 4,096 changes behind, and still has its lease,
gets all three in one packed block. Between two of its writes a guard could start an effect. That is within the newer hold's deadline, but the manual says that access
returns only with the last lift.

## Cause
A packed block has each cell's last value, sorted by value. Cells only rise, which makes any order safe for revokes, and nobody asked again when lifts were added.

## Fix
The agent first writes everything but lifts, and for those only their count of revokes. The lifts follow. A whole table comes in many parts, which are not one moment's
state, so no order will do there. While a guard may have a lease, the agent hangs up on a part that lifts one of its holds. That costs a few seconds, and only a host that
has both a lease and a gap longer than the feed.

## Test
`HeldGrantsTest` stops the writer between the two cells, and sends such a part. The model is `lifts.pml`. The simulator runs no guard between two writes of one message, so no
bug is planted there.
