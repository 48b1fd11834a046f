# Telling a patient which revokes ended their grants

## The problem
A revoke of a whole app raises one cell and records no patient. So a search by patient left it out, though it had ended her only grant. A search by patient and app
showed it in green for everyone: for a patient who had been granted again and was live, and for a made-up id. The search answered "which revokes name these words",
and the officer was asking "what happened to this person".

## Options
Only the chosen one was built. The others fell on costs that were already known.

| option | verdict |
| --- | --- |
| A revoke writes its position into each row that it ends | A single revoke writes no patient's row today, and a whole app would write millions |
| The history lists the patients of a whole-app revoke | The ledger has no index from an app to its patients, and the 200 bytes a revoke would go |
| Grants become events in the history | Every bulk load would grow the history, and old data would still have nothing |
| Each grant stores the position at which it was given | About five bytes on every grant. Old rows lack it, so a second method would be needed for them |
| **Each grant stores the epochs in which it was granted** | Chosen |

Each covering revoke adds exactly one to a grant's epoch. So the revoke that took it out of an epoch in which it was granted is the one that ended it. The ledger
already kept the last such epoch, which is why data from 0.2.0 always gives the last ending. The epochs are kept as runs. A grant given once, in epoch 0, stores nothing
new, and one that is given again after each revoke stores one pair. No revoke writes anything more, and the history's records are unchanged.

## Counting backwards
My first plan counted forwards from the first revoke. That reads the whole archive for everyone, and paging it needs a cursor with a count for each of up to 10,000 grants.
Counting backwards from the present epoch can stop when every grant is back at its first epoch. It also meets the doubtful data last: 0.1.0 counted each spelling apart, and
a miscount there cannot shift a later answer.

With 4 million revokes in the store, the answer for a patient whose grant was ended by the very first took 3.4 ms (median of 21; 115 ms for the first call, in a cold JVM). For a patient
who was never revoked it took 0.007 ms, and read nothing. An era is about 4 million leaves, so an ending that lies a year back crosses thousands of segments in one request.
I did not measure that; at this rate it is ten seconds or more. An index from patients to eras would be the next step.

## What cannot be told
Before a row's last grant in 0.2.0, nobody recorded whether it was live. The receipt's own count often settles it: a revoke that ended nothing did not end this grant, and one of
a patient that ended as many grants as it could have ended them all. What is left, mostly revokes of whole apps, is reported as "perhaps". `EndingsTest` holds generated histories
with restores against a model that simply writes each ending down, and does the same on a snapshot that 0.2.0 wrote.

Entries of version 2 record no runs even when this release replays them. It would know more if they did, but two nodes would then answer differently, depending on whether they had started from a snapshot.

The search by patient and app still returns every revoke of the whole app. Programs use it to ask whether a late consent has been overtaken, and dropping
those would have let an old consent undo a revoke. The reply marks them, and the command and the console leave them out.

## A revoke that misses
`8` beside `Patient/8`, and `labs` beside `labs meds`, ended nothing over HTTP, and nothing pointed to the live grant. Asking afterwards would add a round trip, and reads are refused in a storm.
So the leader looks as it applies the entry, and only for targets that ended nothing. It names no other app, since the role `revoke` may not list a patient's grants.

I expected that to be free, and was wrong twice. These are milliseconds of CPU on the core thread, with 2 million grants: the range of three runs' medians, on a machine at a load of about 50.

| request | 0.2.0 | first version | with a budget |
| --- | --- | --- | --- |
| 64 targets that hit | 0.05 to 0.08 | 0.05 to 0.06 | 0.07 |
| 10,000 that hit | 4.1 to 5.1 | 4.5 | 5.1 to 6.1 |
| 64 that were revoked before | 0.04 to 0.05 | 0.55 to 0.59 | 0.59 to 0.71 |
| 10,000 that were revoked before | 3.4 to 4.7 | 78 to 85 | 9.4 to 9.7 |

The two versions run the same code for a hit, so the second row's spread is the machine's, or that of other changes made in between. The last row is a bulk file that is run twice,
and renewals wait behind it. So a request now looks beside about 500 targets, the never granted first.

Then `FailoverIT` stalled for 1.1 and 1.2 s, on a machine at a load of 140, where 0.2.0 beside it stalled for 0.6 s. Its revokes all miss. Only a leader runs the look, so the new leader ran it cold, and
linking its streams and compiling a pattern took 18 to 23 ms of CPU before the first answer. With plain loops that is 1.2 ms. The test then stalled for 0.2 and 0.7 s, but the load had fallen too, so this does not show how
much of the stall was mine.

## A case, and a receipt's rows
The console could have added a case up from search pages, but 200,000 compact receipts are well over 100 MB. The node sums 10,000 at a time, and the console never reads a complete stretch again.
"Next page" led to an empty page because the API cannot know that a page is the last without reading on; the console now looks one receipt ahead.

The readable receipt broke words because `overflow-wrap: anywhere` lets a table shrink a column to one letter. Now only a word of over 16 characters may break, and a phone gets one block for each row.
My first browser test passed while the screenshot showed `west-1` on two lines, as it looked only at letters.
