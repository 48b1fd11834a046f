# A writer with an old ring added a value after the count

## Who found it

A second reader, a model, from the code. The first fix closed it only for Valkey and Kafka, and not wholly.

## How it showed

A store was counted, a writer that had missed the rotation stored a value, and `keyring destroy` accepted the count. No
ring could open that value afterwards, and a Kafka partition would have waited at it until retention ended.

## Cause

A census is true of one moment, and nothing kept it true.

## Fix

The last two of these were built.

| Design | Verdict |
| --- | --- |
| Let a census expire | The late write can come after the destroy. |
| List the writers, as the stores are | The writer that missed the new ring is the one that nobody lists. |
| Give each key a last day for encrypting | Erasure waits for that day, and a missed rotation stops all writes. |
| Derive each hour's key from the last one's, and destroy only the past | No writer is ever refused. But it trusts every writer's wall clock, and a value that waits in memory is still lost. By the log's position instead, each value needs a derivation of our own, and a restore breaks the order. |
| Have the store refuse the older keys before it is counted (last at e7a649c2) | Each store needed its own fence. A flush lifted Valkey's, a lag of 5 s defeated Kafka's, and an application's own store had none. Its refusal was an `IllegalStateException`, for which Spring discards a job. |
| **Give each key a grant, which every write needs, and count after its revoke** | It suits any store, and rests on the deadline that everything else rests on. |

The plain way to add the key's ticket, among the value's own, would have lost data. Rows and jobs that are written inside
the effect inherit its tickets, and would all have died with the key. A batch would also have skipped the value as revoked.
So the guard has *prerequisites:* tickets that are shown and checked, that no permit lists, and whose refusal reads as lease
expired. `encrypt` no longer returns a `Ticketed`, which any destination would have taken without the key's grant. A value
that is written inside a unit of work leaves its prerequisite there, for the commit.

The census does not ask the log for a receipt, since a component has no client. It sees the revoke in its own table, and
waits out the bound. That also exposes a `retire` that was sent to the wrong cluster.

Kafka's `endOffsets` leaves out what a follower has yet to copy. No public call gives the leader's own end, but a consumer
that seeks beyond it with a leader epoch is told it, in a `LogTruncationException`.

The price is that a ring belongs to one cluster, and needs a new key after a recovery. Keys from before this change have no
grant, so they cannot be destroyed. A program that copies ciphertext without a guard, such as a mirror, is still outside the
rule: its copies are like a backup's until they are in a store that is counted.

## Test

`EncryptedValuesIT.aLateWriteToTheApplicationsOwnStoreIsRefusedAndItsJobIsKept` replaces the expected failure, and has an old
ring, a value kept in memory, a write under way and a late commit. `GuardedValkeyIT`, `GuardedQueueIT` and `ThreeBrokersIT`
have the two stores. The model is `keys.pml`. The simulator has no stores, so no bug is planted there.
