# Bulk files that can be run twice

## The problem
A breach team saves a list from a spreadsheet, runs it in a hurry, loses the connection and runs it again.
A second revoke is not harmless: it ends a grant that the patient has given anew in between. And a
misread row is worse than a refused one, since it comes back with a complete receipt for the wrong thing.

## Never acting twice
| option | flaw |
| --- | --- |
| A local progress file only | A crash between acceptance and the write repeats a batch |
| Idempotency keys from the rows only | The log forgets a key after 20 million later ones, about a day of normal traffic |
| **Both** | Two mechanisms, each covering the other's gap |

Keys come from the parsed rows and not the file's bytes, so saving the file another way is the same run.
The price is the opposite hazard: the same list, meant again a month later, does nothing. So the summary
says that rows were not revoked again, and `--again` starts a new run. The progress file first named the
cluster by its public key. That was wrong, since a restore keeps the key and changes the history; it now
uses the cluster's id. Grants need none of this, because each names the epoch that it expects.

## Refusing instead of guessing
- The API reads a target with only an app as the whole app. In a spreadsheet that is two empty cells, so
  it takes `--whole`.
- One bad row stops the whole file. Sending the good rows would be quicker, but the corrected file would
  then be a new run, and would revoke them twice.
- 112 generated variants of two samples (other delimiters, titles, encodings, damaged cells) found no
  misread. They found epochs written as `1.0` or in exponent form refused, which are now read, and a
  JSON array refused with a message about CSV alone.

## Speed, on a million rows
All on nine cores of a busy machine, one run each, so small differences mean nothing.

| trial | result |
| --- | --- |
| The quick-starting compiler alone, as for other commands | grant 21 s, dry run 20 s, revoke 31 s |
| **The full compiler when there is a `--file`** | grant 9.6 s, dry run 8.7 s, revoke 16 s |
| All rows accepted first, receipts read in a second pass (commit d2a5f1b, removed) | last row accepted after 20 s, done after 39 s |

A repeated run, which only reads receipts, took 21 s, so I guessed that reading them was holding up the
rows behind. It was not: alone, acceptance still ran at about 70,000 rows a second, one batch at a time.
