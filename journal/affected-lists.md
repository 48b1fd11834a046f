# Listing who was affected

## The problem
In a trial as a user, a breached app was stopped in 12 ms, and then nobody could say whom to notify. Asking about each of
400,000 patients took 63 s, which is 13 hours for 300 million. A revoke of a whole app raises one cell and stores a count,
and rows are keyed by patient. The list must be exact whatever was granted later, resume on any node, be signed by a
majority, and add no index to every grant.

## What makes a list exact
Only the last option was built. The others fail on paper.

| Option | Why not |
| --- | --- |
| An index by app | About 20 bytes on each grant's 51, and it says what is live now and not what a revoke ended. |
| A checkpoint of the ledger at each revoke of an app, as the design review proposed | Every node must keep it until someone asks, which may be never. Compaction then doubles the disk. A node that was away or has lost its disk has none, nor has any revoke before this release. |
| Write the list into the history as the revoke is applied | It turns a revoke of one cell into a scan. |
| Work backwards from the present rows | Chosen. |

Each covering revoke adds one to a grant's epoch, and its row keeps the epochs in which it was granted. So its epoch
before a receipt is its epoch now, less the covering revokes since and 10 million for each restore. Nothing can be granted
in that epoch afterwards. The review had called a later scan inexact, since tidying drops numbers and rows keep 32 runs.
Tidying keeps the epoch, so only the second holds, and such rows say `perhaps`. The receipt's count then checks the whole.

Searching the history for every patient would cost more than the scan. But the ledger's counts bound the revokes since, and
if every epoch within those bounds gives the same answer, no search is needed. That covers each grant that was never
revoked by name. The same rule gives a hold's list for nothing, until the hold is lifted: a grant may then be made in the
very epoch that the hold found, so that list is refused.

`EndingSearch` does the same walk for one patient, but goes back to the grant's first epoch and builds a receipt at each
step. It was left alone. `EndingsTest` checks both against one model.

## Rows and cells at one moment
The cells are in memory and belong to the core's thread. A second copy from a snapshot would take 1 GB for a billion
grants. So another thread scans and parses the rows, and the core only adds the cells, after the same test for a changed
row that reading ahead uses. A changed row is read again off the core. At the fourth try the core reads it, since a row
that changes so often is in memory. The first build gave the core 1,000 patients in a task, which by the thread's CPU time
was about 3 ms. It now gets 256.

## Signing without state
| Option | Why not |
| --- | --- |
| One job on each node that hashes the whole list | Ten minutes of state, which a restart loses. |
| A signed note for each page | The proof grows with the list. |
| A digest chained row by row, carried in the cursor with a majority's signatures | Chosen. |

A node checks the signatures on the pages before, works out the last page itself, and signs the new total. Only the last
note is the proof. A node must refuse a page that ends before it begins, or a liar could have rows counted twice.

Pages end by time, at whatever patient the scan has reached, and that may be another app's. The cursor is therefore
encrypted and padded, under a key from the cluster's secret. That also refuses a cursor from before a restore.

The cost is that the others start a page only when the first node has ended it, so a signed list takes two scans in a row.
Ending pages at keys with a certain hash would let all start at once. It was not built, since a page must also end when its
searches of the history are slow, and nodes would not agree on that.

The node that makes a page now begins the next while the others check this one, so the two scans overlap. It keeps that page for 20 s,
for two lists at most. A caller that moves to another node wastes one page's work, and loses nothing.

## Figures
`fenceline bench size --generated 3e7 affected=9e5`: 30 million grants in 9 million rows, and a revoke that ended 900,000.
That is the target's ratio at a thirty-third of its size. All processes shared three cores of a machine with a load average
of 45 to 90, of which up to half was stolen. Each line is one run, so only the CPU times mean much.

| | The list's threads, CPU | The core's thread meanwhile | Wall | Work lost meanwhile |
| --- | --- | --- | --- | --- |
| One node, tasks of 1,000 | 12.5 s | 2.8 s | 24 s | none |
| Three nodes, tasks of 256 | 8.3 to 9.2 s each | 1.6 to 2.1 s each | 31 s | none |
| Three nodes with 300 revokes and 100 grants a second, tasks of 1,000 | not read | not read | 110 s | up to 13.5 s |

The core's figure includes its other work. By arithmetic a billion grants take about 5 minutes of one core at each node, so
a signed list takes about 10 and a preview about 5. **That was not run,** and the wall time here scales to 17.

In the third run the cores were full before the list began: that traffic alone took 2.4 of them, and lost 0.1 s of work. Its
13.5 s covers the loading of the 900,000 grants too, which the benchmark did not yet tell apart. In the second run the
loading alone lost 3.3 s. So it is not yet shown that a list under load costs no lease. That needs a quiet machine.

## Checks from outside
The black box lists a sample of revokes after its load, each page from another node, and judges them by the tickets that it
saw. It hashes the rows in Python from the manual. Two short runs with a killed leader had 25 and 21 lists, and no fault in
any. The second run failed for another reason: on three shared cores its load fell behind, with 24 s of no acceptance, before
any list was asked for. It was not run again.

By hand, a cluster of 04dc6709 was upgraded node by node. The list of a revoke from before was exact and verified. Until
the last node was upgraded, the client's calls went to an old one and got 404.

## A wrong guess in a test
The model for lists after a recovery expected that a grant can be given again once its whole app has been revoked. It
cannot: the recovery's hold stays on its cell until it is revoked by name. The model now takes that refusal, and asserts
that its own count is the receipt's.

## Under the peak
One run at 6df8f453 listed 3 million of 100 million grants in 81 s, beside the peak, and lost no work. That would be 13 minutes for a billion, which misses the target of ten. Its cause was not traced.

## What is left
- Run the benchmark at a billion grants, under the peak. If it misses, start the others' scans at once.
- A case scans once for each whole app that it revoked, and its patients are not counted if they are under several receipts.
- A grant that was also revoked by name costs a search for each page's check too. That was not timed over archived eras.
