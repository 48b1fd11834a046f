# Records of erasure

## The problem

In a trial of release 0.5.0 an index purged itself 1.3 s after a breach's revoke, and nothing recorded that. An officer
could prove that access had stopped, and not that any copy was gone.

## The rule

A statement is "store S holds nothing revoked through position p". `verification/models/erasure.pml` came first. The rule
holds in 98,840 states, and each of seven weaker rules fails.

| Weaker rule | What goes wrong |
| --- | --- |
| p is the position of the purger's table | A commit that was under way lands behind the sweep. |
| p is the last complete receipt | A receipt does not wait for a host whose lease ran out, and a purge needs no lease. Its table may lack the revoke. |
| p is read after the sweep | The sweep had passed the row before the revoke came. |
| The table is checked once, before the sweep | A host's table is replaced during the sweep, and finds nothing revoked for a while. |
| Locked rows are forgotten | The purge skips them in silence. |
| A reset keeps the statements | The restored store has the copies again. |
| A statement names no generation | One from before the restore arrives after the reset. |

The fourth was not in the first design, which only compared positions at the start. The guard also answers "nothing is
revoked" if it changes tables during one call, with a good position before and after. So the census asks twice for each
row. The simulator has no stores or purgers, and so no planted bug was added.

## Where statements live

| Option | Verdict |
| --- | --- |
| A leaf for each statement, like a roll call | 1,000 stores at 30 s make 2.9 million leaves a day. An inclusion proof also cannot show that a store said nothing, which is what "overdue" means. |
| Settings | They have no compare-and-set, so a late statement could undo a reset. |
| **A row for each store, and a leaf only when a report is proven** | Chosen. Each ledger fills the report in, so the usual signatures on a checkpoint vouch for every store in it. |

A row with only the latest statement would date every old case's erasure to 30 s ago. It keeps 32 clean ones, and drops
whichever leaves the smallest gap for its age. The time shown is thus an upper bound, and no report says "late".

## Smaller choices

- The owner is a token's name and not a role. A node of an earlier release fails on a role that it does not know.
- Counting the limit from a case's last revoke would let a case that grows daily hide an overdue store. It runs from the
  oldest revoke that the store has not stated. Finding a case's last revoke by halving takes under 50 searches.
- Counting all revoked rows after a purge would never give zero in a storm. The second look counts only rows with the
  tickets that the first had found.
- Subtracting deleted rows from found ones was the first idea. Without a primary key one statement deletes more rows
  than were found, which hides a locked one.

## Not done

Stores have no apps, so a vendor's store answers for all cases. Spring states a database or any `Erasure` if it is given a token, and Valkey has an `Erasure`.
Python's purger states nothing: it would need its own copy of the census, the mark and a client of the log, and the command states the same database.
A cache in memory is no lasting store. A restored database is now [noticed](noticing-a-restore.md).
