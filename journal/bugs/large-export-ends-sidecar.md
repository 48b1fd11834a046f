# A long file export ended the sidecar

## Who found it
A model that tried the product as a Python team would. About 2.8 million short records of 1,000 patients filled the heap of 512 MB.

## Cause
`FileExport` kept an object, with its own parsed tickets, for each run of records under the same tickets. When patients alternate, each run is one record.

## Options
| option | memory | why not |
| --- | --- | --- |
| Share equal tickets, and keep the runs in arrays | 16 bytes a record | It still grows with the length |
| Put the tickets on disk too | constant | `finish` checks all tickets again for each revoke in the fleet, and receipts wait for that. It would read the disk each time |
| **Keep each different list of tickets once, and put 16 bytes a record in a second unnamed file** | by patients | Chosen |

Only the last was built. Removing records rewrites the data, and not the list, which skips the removed sources. A sidecar's memory still grows with patients, so it refuses a
million and one different tickets, where it used to die.

## Test
`FileExportIT.aLongFileNeedsNoMoreMemoryThanItsPatientsTickets` writes 2 million records in a heap of 48 MB, and revokes one in a hundred. Through the Python package and
an unchanged sidecar, 5 million records of 1,000 patients finished, and so did 2 million of a million patients. The manual's 350 bytes a ticket is an estimate from the objects'
sizes; that run shows only that it is under 512.
