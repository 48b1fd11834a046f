# A column named notify failed plain reads

## Who found it
An independent tester, a model, who tried [the fix for dropped notifications](unseen-notify-is-dropped-quietly.md).

## How it showed
A read of such a table failed after a revoke, and always with over 16,384 tickets, as if it may have notified.

## Cause
The pattern for the command also matched the column's name in the parsed form of the table's view.

## Fix
A colon follows every name there, and never follows the command, so the pattern now tells them apart.

## Test
`NotificationsIT.onAGuardedConnection`, whose table now has such a column. Only the tester's script was run without the
fix.
