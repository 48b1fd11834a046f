# A log that refused new grants kept withdrawals from taking effect

## Who found it
A reviewer, a model, by reading, before any release had the [refusal for full disks](../disk-space.md).

## Cause
Until then every 429 passed by itself. The refusals for a full disk and for a token's new apps last for hours. `fenceline consent` stopped at the
first such grant, so the withdrawals of later patients stayed live, at each try. Keycloak rolled back a request that withdrew one scope and added another.

## Fix
Both treat such a grant as they do one that a hold refuses. They report it or leave it out, and go on.

## Test
`FullLogIT` has the load. Keycloak's side has no test of its own.
