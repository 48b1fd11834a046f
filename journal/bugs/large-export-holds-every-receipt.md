# Finishing a large export holds every receipt

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
While a file with over 12,000 tickets was finished, an unrelated receipt waited up to 0.5 s.

## Cause
A slot cannot show that many tickets, so the permit stands for every grant.

## Fix
When a revoke comes, the exporter opens a second permit for every grant, checks its tickets, and only then closes the
first (`WidePermit`). A revoke that is none of the file's waits for that check alone. If one of the tickets is revoked,
the first permit stays, and is given up after 0.5 s as before. The slot's format is unchanged.

## Test
`FileExportIT.finishingALargeFileHoldsNoOtherGrantsReceipt` was an expected failure. It now also checks that the file
gets no name after the receipt of one of its own tickets.

## Cost
A thread checks all the tickets at each revoke, and every 0.1 s, until the file has its name.
