# P11: parts of one transaction saved each other's tickets

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

With a `Work.begin` for each patient inside one transaction, summaries lacked their input's ticket, and Ann's gained
Bob's.

## Cause

Tickets are settled at the flush, under whichever work is current then.

## Fix

A part flushes the transaction as it begins and as it ends.

## Test

`ChartsIT.aChangeInAPartOfATransactionGetsThatPartsTickets`. It failed on 0.3.0 under both versions of Boot, and passes
now. The tester's script, rerun under Boot 4, exits with 0.

## Cost

Two flushes for each part.
