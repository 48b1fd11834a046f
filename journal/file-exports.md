# When a file export gets its name

## The problem
`FileExport` wrote under the final name. A row that was revoked between its write and `finish` stayed in the file, and a killed
exporter left half a file that looked whole. Whoever collects the file reads it when it appears, so naming it is the export.

## The choice
Write to an `O_TMPFILE`, remember each record's tickets and length, close up the gaps of revoked records, and `linkat` under a permit.
A hidden name with a rename is the usual way, but a crash would leave revoked rows on the disk for good.

The permit for the link must cover every ticket in the file, and a slot holds 16,384. These were weighed on paper.

| option | verdict |
| --- | --- |
| Check all, link, check again and unlink | A freeze between the first two steps names the file after the receipt |
| More guards, one for each 16,000 tickets | A million patients would put 62 more components into every receipt |
| **One slot entry that stands for every grant** | Kept, for files of over 12,000 tickets. While it is open, every receipt waits |

A revoke during the last step waits for up to 0.5 s. Without that wait, steady revokes would keep a file from ever being finished,
and without its limit, a slow disk would hold receipts and get the exporter killed.

## Without `O_TMPFILE`
There the file must be copied to a hidden name first, and nothing removed the copy of an exporter that crashed. The exporter now holds a `flock` on it,
and each new export removes the copies that it can lock. An age limit would have had to guess how long a copy takes, and a helper process
does not survive a power cut. The copy is also removed before its permit is given up, so it does not outlast a receipt. After a crash it stays
until the next export in that directory, or a sidecar's start.
