# Saying what a revoke ended, and what it will cost

## The problem
A revoke of `*`, of a misspelt id or of a grant that had ended all read "withdrawn". The only signal was `known`, which meant "ever granted".
Admission counted items, so one batch that named a patient with 10,000 grants 10,000 times raised a hundred million cells, and killed every node with a 1 GiB heap at each replay.
A million revokes of unknown apps used up the app numbers for good.

## Counting
| option | verdict |
| --- | --- |
| Look the targets up before or after, as the command line did | Another round trip, needs a role that a revoker lacks, and races with grants |
| Refuse a revoke that ends nothing | A grant that is still on its way must lose to it |
| **Count as the entry is applied, and sign the count** | Chosen. It raised the revoke leaf to version 2 |

A whole-app revoke touches one cell, so each app keeps its number of live grants. `CountsTest` checks the counts against a plain model over random mixes and restarts.

What was never granted takes no number now. Its revokes are counted in a row of their own, which becomes the base of its epoch if it is ever granted. The same rows let a
revoke of a patient and an app beat a late grant in a scope that nobody had seen.

## Names
Scopes became sets and names NFC. Rewriting stored names would have merged grants that have different tickets and epochs. So they stay apart, a revoke of any spelling ends all
of them, and the highest epoch counts. Entries of version 1 replay by their old rules, since the digest that hosts check covers their results.
`UpgradeTest` runs on entries, a snapshot, tickets and receipts that 0.1.0 wrote.

## Weighing
| option | verdict |
| --- | --- |
| Fewer items in a batch | Slows every ordinary file, and 1,000 items can still be ten million cells |
| Drop repeated targets | Target i has receipt `first + i`; and distinct large patients cost as much |
| Read each patient's row at admission | The read is itself the cost |
| **Keep the size of large rows apart, behind a filter in memory** | Chosen. Ordinary patients cost one bit test |

The ledger applies the same limit, so an entry that got past admission changes nothing. Only the chosen design was built.
