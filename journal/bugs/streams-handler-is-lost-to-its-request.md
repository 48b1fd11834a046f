# Fixed: a request did not hear of some tasks that its parallel stream gave

## Who found it
A model tester.

## How it showed
A part of a request's parallel stream fetched Ann's data inside `guard.call`, in a future's handler or through `invokeAny`.
Six seconds after her receipt, a cached entry, a saved row or a slow response still gave that data. The request also lacked
her ticket if the part used a `RecursiveTask`, a `TimerTask` or a subclass of `Thread`.

## Cause
A stream's part has no permit. The fix of `nested-task-is-lost-to-its-request` followed its tasks in only two of the
guard's hooks, and the others still asked for a permit.

## Fix
Those hooks follow a stream's tasks too (`TaskHooks.isFollowed`). A direct subclass of `ForkJoinTask` has no hook. A
request's thread refuses it, but a stream's part runs it unheard, as the known issues said under the earlier bug.

## Test
`WardIT.soDoesWhatWasFetchedOnAnyOtherThread` has six new ways, which all failed without the fix. The tester's script
passes.

## Cost
It was not timed. A thread or a timer's task that a stream's part starts to serve other patients must give each job a
`Work.begin`, as one that the request starts must.
