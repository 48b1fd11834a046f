# A statement of erasure could pass over revoked rows

## Who found it
A reviewer, a model, by reading, before any release had [records of erasure](../records-of-erasure.md).

## Cause and fix
The count left out every table that has a parent, although an unprotected parent's scan covers nothing. Only a protected parent excuses a table now.
It also took "not found to be revoked" for "valid", which is false for a damaged cell. A row now counts as judged only if the guard gives each of its
tickets a verdict.

## Test
`DatabaseErasureIT.soIsOneThatHasBeenPutUnderAnUnprotectedParent`. The damaged cell has no test.
