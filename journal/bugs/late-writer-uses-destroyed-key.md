# A writer with an old ring added a value after the count

## Who found it

A second reader, a model, from the code. It is closed for Valkey and Kafka, and open for an application's own store.

## How it showed

A store was counted, a writer that had missed the rotation stored a value, and `keyring destroy` accepted the count. No
ring could open that value afterwards, and a Kafka partition would have waited at it until retention ended.

## Cause

A census is true of one moment, and nothing kept it true.

## Fix

Only the last of these was built.

| Design | Verdict |
| --- | --- |
| Let a census expire | The late write can come after the destroy. |
| List the writers, as the stores are | The writer that missed the new ring is the one that nobody lists. |
| Give each key a last day for encrypting | It suits any store. But erasure waits for that day, and a missed rotation stops all writes. |
| Give each key a grant, which every write needs, and count after its revoke's receipt | It suits any store, and is the one to try next. The ring would be tied to one cluster, and a recovery would hold its grant. The refusal must not read as `REVOKED`, for which callers drop the job. |
| **Have the store refuse the older keys before it is counted** | It needs no new format, but each store needs its own fence. |

Valkey's script looks the key up in a set, in the same step as its write. The set is the server's, since a count of
`labs:` covers a writer of `labs:old:`. A flush, an eviction or a failover that loses the set lifts the fence.

A broker cannot look into a record, so a retired key has an empty topic as its mark, and producers ask for it. An answer
serves for 4 s of the leader's clock, since a paused machine's own clock can leave the pause out. The leader refuses a
record 1 s later, and the census waits 10 s. A broker or a replica that is over 5 s behind defeats that, as does a mirror
that copies old records after its own count.

A sound writer can be overtaken between encrypting and writing. It encrypts again, and does not fail.

## Test

`GuardedValkeyIT.aCountedServerTakesNoValueUnderAnOlderKey` and
`GuardedQueueIT.aCensusMissesNoRecordOfAProducerThatKeepsItsOldRing` failed without the fix. `EncryptedValuesIT` has the
expected failure. The rule has no model.
