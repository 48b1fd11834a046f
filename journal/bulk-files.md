# Bulk files that can be run twice

## The problem
A breach team saves a list from a spreadsheet, runs it in a hurry, loses the connection and runs it again.
A second revoke is not harmless: it ends a grant that the patient has given anew in between. And a
misread row is worse than a refused one, since it comes back with a complete receipt for the wrong thing.

## Resuming, or revoking anew
| option | flaw |
| --- | --- |
| A local progress file only | A crash between acceptance and the write repeats a batch |
| Idempotency keys from the rows only | The log forgets a key after 20 million later ones, about a day of normal traffic |
| Both (the first release) | The same list, meant again a month later, did nothing and exited with 0 |
| No memory: always revoke anew | Simplest, but an interrupted million rows get two receipts each, and end consents given in between |
| A progress file with a random run id in each key, deleted after the summary (until 0.3.0) | If the file is lost, or the run had finished, rows are revoked twice |
| **Both, with status 4 for a row that is live again, and a random run id only for `--again`** | A list that is meant again needs that option. Another token, or a forgotten key, revokes anew |

The first release guarded against the wrong harm. A second revoke ends a consent, which the patient can give again; a
skipped one leaves data flowing behind a summary that says it has stopped. It did print a warning and had `--again`,
but scripts read exit statuses. The next two releases let every doubt fall on the side of revoking. That was wrong too: the patient can consent again, but the data
under the ended ticket is gone for good, and the status was 0. A repeat now does neither in silence.

Deleting the file does not cure the whole fault, since a run can also be resumed a month after its interruption. So rows
from before are looked up, and any that is granted again, or cannot be looked up, makes the status 4. A single revoke with
a used `--key` had the same fault. Grants need none of this: each names its epoch, and one that was revoked since is named.

The progress file first named the cluster by its public key. That was wrong, since a restore changes the history and
did not change the key; it now uses the cluster's id.

## Refusing instead of guessing
- The API reads a target with only an app as the whole app. In a spreadsheet that is two empty cells, so
  it takes `--whole`.
- One bad row stops the whole file. Sending the good rows would be quicker, but the corrected file would
  then be a new run, and would revoke them twice.
- 112 generated variants of two samples (other delimiters, titles, encodings, damaged cells) found no
  misread. They found epochs written as `1.0` or in exponent form refused, which are now read, and a
  JSON array refused with a message about CSV alone. Another 84, and 69 of the three configuration files, found no
  misread either: only a trailing comma refused, and an empty file reported as lacking its version.

## What the first reader got wrong
The claim above, that variants found no misread, held only for files whose headings it knew. `Patient MRN,App` was read as a list
of apps, refused with the advice to add `--whole`, and then revoked the app for everyone. Three choices combined: unknown columns
were ignored, a row's kind came from which cells were filled, and the message offered the dangerous flag.

| option | verdict |
| --- | --- |
| More synonyms for headings | No. The next sheet has another, and "Client ID" is an app in OAuth and a patient in a clinic |
| Refuse every unknown column | Breaks each sheet with a note, for no gain: a row with all three parts cannot get wider |
| `--whole patients,apps`, kinds mixed in a file | An empty cell would still choose between one grant and all |
| Ask before a large revoke | Scripts pass `--yes`, and one patient's every app is small and still wrong |
| **One kind for the file, named by the user; unknown columns refused only then** | Mixed files must be split, and bare `--whole` is gone |

Rows were also lost in two places where CSV is right to see none: above the header after a sort, and between two lone quotes.
Forbidding titles and line breaks would have been exact, but real sheets have both. So those lines are tested for the shape of a row:
all its parts filled, or two filled and one equal to a real row's. "Then wrote, twice, and came" has three parts too, so text with a space
after every comma and between its words counts as prose, unless the header is spaced that way. A false alarm costs an edit or `--skip-lines`.
A list of one column has no shape to go by: a title of words is allowed above patient ids that have no spaces, and none above apps.

With the log counting what each target covers, a resumed row of any kind can be checked with the `revoke` role alone, so "not checked"
is gone. The log also weighs batches now, so 5,000 rows may be refused. Smaller fixed batches would have to assume the worst patient;
halving on refusal costs nothing in the usual case. The split must be on disk before a half is sent, since the lighter whole could be accepted on resuming.

## Speed, on a million rows
All on nine cores of a busy machine, one run each, so small differences mean nothing.

| trial | result |
| --- | --- |
| The quick-starting compiler alone, as for other commands | grant 21 s, dry run 20 s, revoke 31 s |
| **The full compiler when there is a `--file`** | grant 9.6 s, dry run 8.7 s, revoke 16 s |
| All rows accepted first, receipts read in a second pass (commit d2a5f1b, removed) | last row accepted after 20 s, done after 39 s |

A repeated run, which only reads receipts, took 21 s, so I guessed that reading them was holding up the
rows behind. It was not: alone, acceptance still ran at about 70,000 rows a second, one batch at a time.

A profile of the check then showed a third of its time in compiling one pattern for each row, to ask whether the row
repeats the header, and a fifth in feeding the digest a few bytes at a time. Both passes paid for that.
Without them a dry run took 6.3, 8.3 and 7.0 s, against 6.7, 9.9 and 8.8 s in turn. The whole revoke did not get measurably
quicker (13 to 17 s), so reading the file is not what limits it.
