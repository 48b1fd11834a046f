# M7: what a reader writes into a stored row outlives its grant

## Who found it

A model that compared the manual with its promises.

## How it showed

An app changed another app's row and was disconnected. The value that it wrote was still served.

## Cause

A row has one list of tickets, and a reader's never joins it unless the code says so.

## Fix

A reader's change to a row that lacks its ticket is refused, unless the code states the row's tickets or calls
`Work.readerAddsNothing`. That covers entities, updates in JPQL and SQL, and the jobs that a reader's request has sent.

| option | verdict |
| --- | --- |
| Add the reader's ticket | A disconnected app takes another app's whole row with it, which docs/promises.md rules out |
| Hide only the new value | It needs tickets and an older version for each column |
| Refuse, with no way to say "it holds nothing" | Built earlier. It failed 10 of 72 cases in `ChartsIT` and `DataIT`, each an edit that the manual allowed |
| Refuse, and exempt annotated columns | Not built. An annotation reaches neither `UPDATE ... SET viewed = true` nor `JdbcTemplate`, so those would need a second remedy |
| Refuse, and exempt flags by their type | Not built. A flag can be a patient's data |
| Refuse, unless the work gives its word | Chosen. It is one line for each handler, and inside a transaction it ends with that |

For SQL the starter uses the rule that plain JDBC has: an update that sets no tickets passes only if the row has all of the
work's. Giving it no tickets at all would have refused an app's update of its own row.

## Cost

Eleven handlers of the tests and one of the black-box stack got the line, and no example needs it. The word is taken on
trust. The observing mode reports an entity's change and lets it pass, but an update in SQL is refused in either mode,
since the database decides that.

## Test

`ChartsIT.whatAReaderWritesIntoAStoredRowEndsWithItsGrant` was an expected failure.
`aReadersChangeToAnotherAppsRowMustSayWhatItHolds` tries each way to write, for another app and for the row's own.
