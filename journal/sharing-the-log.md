# Sharing the log between batches, single grants and renewals

## Single grants
While a batch of revokes waited, every grant was refused, so a bulk revoke closed the patients' portal for minutes.
Letting grants queue would have moved the refusal to a timeout. Instead 750 single grants or lookups are always admitted. By
arithmetic that is 3,000 a second behind a backlog of 250 ms, and it delays a revoke by less than one batch does. A storm of
single revokes still shuts them out, since someone waits for each of those. Batches of grants also go one at a time while single ones come.
In `OverloadIT` on four cores, 81% of the batches were refused, and all 1,000 single grants and lookups were served, in 0.6 s at
most. That test had required them to be refused, and now requires the opposite. Single grants beside a bulk load were not measured.

## Renewals
The budgets counted items, which take ten times as long on a starved machine. The leader now times each batch as it applies it, and
admits no second one past 250 ms. Scaling by a renewal's commit time was the other design, and was not built, since a distant majority would
then slow a bulk load for no gain. I first began from an estimate of zero. A new cluster's first load then cost 0.8 s of work, with
four batches in cold code, so a small request's time now stands in until a batch has been timed. That was not measured by itself.

One request can still go through 500,000 grants. Splitting it between entries would break the promise that a batch is applied whole, with
consecutive receipts. That is what is left of `heavy-load-costs-leases`, and no design for it was built.

Small requests are now timed too, and refused past 250 ms of work, though never below one client's window. Callers also have their own queue
on the core's thread, which gets 20 ms at a turn. Up to 100,000 of them could stand before a renewal. Each has a test, and neither was timed.

## Stalls
A node saves its stacks when it has answered nothing for a second. It caught the first load above, and the wait at an upgrade. It starts no flight
recording by itself, since the unexplained stalls came at cold starts, which that would slow further. No unexplained stall came in this work.
