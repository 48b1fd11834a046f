# Who may call the sidecar, and when a caller has finished

## Who may call
The local API was open to every local process, so another user could create files in an export directory of mode 0700.

| option | verdict |
| --- | --- |
| A Unix socket, or a token in a file | Either changes every client, and `fenceline.Sidecar(port)` is in the manual |
| **The owner of the caller's socket, from `/proc/net/tcp`** | No client changes. The sidecar already read that table once for each connection, to check a `pid` |

The old look-up matched ports alone, which would have let a caller on 127.0.0.2 pass for one on 127.0.0.1. A socket that has been
closed can be listed as root's, so a row without an inode counts for nobody. The refusal is 401, because clients drop a job on 403.

## When a caller has finished
A Python signal handler can raise between any two calls. If it did so between the sidecar's answer and the `try`, the permit stayed open,
and the next revoke killed an idle worker. An export had the opposite fault: ten minutes without a call counted as abandonment, while the
package was still filling its buffer.

| option | verdict |
| --- | --- |
| A wider `try`, with an id that the caller chooses | The clean-up is Python code that talks to a socket, so it can be interrupted or lost too |
| End the permit with its connection | The sidecar closes idle connections itself, so a worker frozen for a minute would lose its deadline |
| A duplicate of the file's descriptor as the sign | The next write reuses the number for the same file, and closing it drops the process's record locks |
| **A new pipe, which the sidecar looks for in `/proc`** | Closing it is one call into C. Its inode is its own, and a forked child's copy does not count |

The same marker keeps an export or a statement from counting as idle. The test raises a timeout at each line of a write, and then 300 times
from a real timer.

## Statements on a protected table
The package relays between PostgreSQL and the check that Java runs, and the sidecar no longer sees a statement's text.

I first used psycopg's pipeline mode, to make the server refuse a text with two statements. An exception in the middle left the connection
stuck in that mode, and a test hung. Queries now use `stream` and writes ask for binary results, both of which need the extended protocol.

Raising a timeout at each line then found a leak. psycopg drops an exception that comes while it delivers a notice, and the notice with it,
and a notice may be the only report of a revoked row. Signal handlers run on the main thread alone, so each step now runs on another. Under
gevent the library's threads are greenlets on the main thread, so there it takes one of gevent's native threads.

The relay costs time. On a heavily loaded machine the median point read took 9 to 12 ms, and 2.5 ms in 0.2.0. A commit of one row took 11 to
13 ms, and 5.5 ms in 0.2.0.

A row's `tickets` column is widened when the row draws on other rows. Leaving it exact would have matched a plain table, but programs hand
that column on, and a joined value would have travelled without its ticket.
