# One patient's write or revoke broke another's output behind a router

## Who found it
An independent tester, a model, who tried the fix of revoke-damages-gzip-over-tee.

## How it showed
Units of work wrote through a buffer over a stream that picks one output from a map. Ann's revoke reset Bob's socket,
which never had a byte of hers, and her write closed the input of his child.

## Cause
That fix admitted the write to every side way as if each got the bytes.

## Fix
One plain permit covers all side ways (`SideHold`). A socket's queue is held, and a child is checked, only when the
write gets there. If a revoke has come by then, the socket borrows that permit, as it would an effect's.

## Test
`SharedBuffersIT.unitLeavesAloneTheOutputsThatItsBytesDoNotReach` failed without the fix.
`bytesThatAUnitSendsThroughAnUnknownStreamStayHeld` checks that the socket which is reached is still held.
