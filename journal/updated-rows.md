# The tickets of an updated row

## The problem
The independent check of users' stacks found that `UPDATE r SET other = ?, tickets = ?` and the usual partial upsert made a revoked
row's other columns readable again under the new ticket. That is what happens when a patient consents again and an import follows. The reverse
held too: `UPDATE r SET other = ?` under X left the row under Y alone, so X's data outlived X's revoke. `GuardedTable` had always
replaced whole rows for this very reason, and `GuardedEntity` inherits tickets, so only ordinary SQL was open. We had tested what
such statements read, and never what they leave behind.

## Options
None was timed against another; the choice was about which programs keep working.

| option | why not |
| --- | --- |
| Refuse every update that does not set all columns | Breaks JPA entities with `@DynamicUpdate`, `updatable = false` or an unmapped `created_at`, although they are right |
| Compare the SET list with the catalog in the client | The Python package has no catalog, and a client cannot see that a column that is left out is null, or that the ticket is the same |
| A trigger that always keeps the old tickets | A row could never be replaced after a new consent |
| One `UPDATE OF column` trigger for each column, to learn what was set | Goes stale with every `ALTER TABLE`, and cannot see `a = a \|\| 'x'` |
| **The client says which columns it replaces, and one trigger compares that with the old row** | Chosen for 0.2.0, and replaced since |

The description travels in the statement that already admits the table, so a lone update costs no more round trips. Without a description the trigger keeps the
old tickets, which is the safe side. `GuardedTable` says "whole row", and the trigger's `WHEN` then skips the function.

A partial upsert onto a row with other tickets fails, where a partial `UPDATE` merges tickets. The server cannot know that the old ticket is revoked. An
upsert promises that the data is stored afterwards, and merging would hide it in a dead row.

## The same kind, in Spring
The same check found data that took a path with no tickets on it: element collections and secondary tables (now refused at start-up),
`@CachePut` (an entry that was not first missed keeps the reader's tickets too) and session attributes (now checked like cache entries).
A self-join that selected one side's tickets twice passed the count of ticket columns, since the protocol names a column's table and not its alias;
the text is now checked too. Python's errors quoted revoked values, which Java's never did.

The first fix missed two forms, which the same checker then found: a value that names the whole row (`prev = to_jsonb(r)`), and a session
attribute that is set empty and filled afterwards. A third look found joined inheritance, where Hibernate reads the subclass's table alone.

## Without the client's description
The description came from reading the `SET` list, and was wrong for `WHERE (? IS NULL OR code = ?)`. An update also still saw revoked rows. Both went with
[the tokenizer](protected-tables.md): an update now sees only live rows, and the trigger must learn by other means whether a row is replaced whole.

| option | why not |
| --- | --- |
| Always keep the old tickets | A summary that is computed again without one input would die with that input, though the manual says otherwise |
| Replace if every column changed | `secret = secret \|\| '!'` changes, and Hibernate sets columns that do not |
| Compare with the bound parameters | It misses literals, and the driver's text for a time is not the server's |
| **Compare with the constants in the plan, where the server has put the parameters too** | Chosen for updates |
| **Compare with the row that the insert proposed** | Chosen for upserts |

Both judge values and not text: a value that the statement itself supplied is no old data. Each constant accounts for one column, so `SET a = true` does not
excuse a second column that happens to be true. The plan is asked for only when an update would drop a ticket, and the statement then runs twice. A partial upsert now merges
tickets where it used to fail, since the row that it meets is known to be live.

## A reader's update
An update that left `tickets` alone gained those of its effect. Under `guard.run(viewer, ...)` that put the viewer's ticket on the row, so disconnecting
the app hid the row from everyone, and a purge deleted it. The starter knows who the reader is. Plain JDBC and Python do not.

| option | why not |
| --- | --- |
| Never add the effect's ticket | A source's values would outlive its revoke, in silence |
| Add it if its app is one that the row already has | One app can hold a grant to import and another to read |
| Let `SET tickets = tickets` mean "add none" | In 0.2.0 it adds the effect's, so a program that has it would begin to leak |
| **Fail if the row would gain a ticket, unless the statement says which** | Chosen. `tickets \|\| ?` adds one, and `'{}'` adds none. It breaks some programs of 0.2.0, loudly. |

## Two leads that were left as they are
`UPDATE ... FROM (VALUES ...)` keeps a row's old tickets beside the new ones. A plan does not show which list a value is
from, and the manual says that a value from a column keeps both. An upsert replaces many rows in one statement.

A migration that builds an index and stores a constant in an undeclared table is refused. The counts of scans cannot
tell that from a copy, and the error names the declaration that lets it pass.
