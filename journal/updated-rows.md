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
| **The client says which columns it replaces, and one trigger compares that with the old row** | Chosen |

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

## Still open
An update's count and its condition still see revoked rows until they are purged, so a count can show that one matched.
