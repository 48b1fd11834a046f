# Fixed: two tokens' readers raced in the stream

## Who found it
A tester, a model, with the real programs and no fault.

## How it showed
With two tokens reading, a node answered 500 now and then, and `watch --follow` exited. By the code a reader could also have missed revokes in silence.

## Cause
The pager and its decoded blocks were written for one thread. When [callers got shares](../callers-shares.md), every pool of the API got as many threads again for other tokens, and the
stream's two pools went from one thread to two. Only a comment said that they must not.

## Fix
The pager takes its own lock, so it no longer depends on its executor. Replies are still encoded outside that lock.

The other pools that had one thread were read too. Bundles take turns by a future, checkpoints by a chain of them, and the endpoints of monitoring, confinement, erasure and consents'
records keep no state of their own.

## Test
`WatchTest.severalTokensThatReadAtOnceEachGetEveryEventOnce`.
