# A late copy of a grant closed a newer hold

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

The Java client moved a grant call to another node, and it returned. A connector then held the grant. The first copy
arrived, and lifted an `(unconfirmed)` hold or turned a `(withdrawn)` one into a revoke.

## Cause

The API closed any connector's hold that a grant request met, and spared only the repeats of a key.

## Fix

A request closes only the hold that it names as `closes`. An answer names the hold that the request met, and the Java
client then asks again. Only a call that is still open can do that. The API closes the hold first and grants once, which
removed a second submission that had no key. The ledger also refuses a grant under a withdrawal without moving its end.

## Test

`HoldCallsTest` sends late copies with and without keys, alone and in batches.

## Wrong turns

A key on every grant was rejected, since a request's only copy can be the late one. Closing and granting in one entry
was not built: a lift names its hold, so it is safe apart, and two entries also work under a leader of 0.5.0.

## Cost

A grant that meets such a hold takes a second request. Callers over plain HTTP, and older clients, leave the hold open
until they name it.

Callers that name no hold are [now served too](old-caller-cannot-grant-after-connector-hold.md). `LateCallsTest` tests
the whole kind. It delays, repeats and reorders grants, revokes, holds, bars and lifts through a real node's API, with
and without keys, and judges each answer and state by a model. Its 2,000 steps found no further bug. It steps no clock,
and no end passes in it.
