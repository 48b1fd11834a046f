# Partly fixed: a ticket from a recovery's gap can count as revoked

## How it showed

The simulator's judge has had to excuse it since [recovery](../recovery.md) was built. Bob is granted in the gap, under a
[reused number](../reusing-numbers.md). The recovered log gives that number to Carl, and Carl's revoke lets purgers delete
Bob's rows, which were being kept to be imported again. The ticket never works, so nothing leaks.

## Cause

An old ticket is revoked if its cells add up to more than its stamp. Whether it is from the gap depends on what the cell's
count was at the recovery, and on whether its grant was live. The cell's next revoke wipes out both.

## Fix

The likeliest case was certain to happen. Both logs hand out the same queue of free numbers in the same order, so the first
grants after a recovery took just the numbers of the gap's grants. A recovery now retires both queues, and those cells never
rise again. Each costs a host 1.14 bytes. So that a cluster can always grant, it retires at most half as many numbers as
have never been used. The time that this adds to `recover start` was not measured.

## What is left

A number that was still in a patient's row in the recovered state is not protected. The gap may have freed it and passed it
on, or granted the same grant again. A later owner's revoke then overtakes that ticket, and so does a revoke from the gap
that is repeated twice. These designs were weighed on paper.

| Design | Obstacle |
| --- | --- |
| No ticket of an earlier log counts as revoked | Data from before the gap would never be erased. |
| An old number's cell stops rising once its grant has ended, and the number is never used again | Each recovery uses up as many numbers as there are grants, so at a billion grants the first leaves none to spare. Revokes of ended grants would have to write rows. |
| Revokes add a large step, so that the count modulo the step stays as it was at the recovery | The step must exceed every stamp, and is multiplied by each recovery. A cell can be held only up to a count of 2^18. |
| A freed number waits longer than any gap | At 3,000 grants a second, each day of waiting takes 260 million numbers. It misses a grant that was given again. |
| Hosts keep an unchanging image of the counts at each recovery | It is exact, and only a refused old ticket reads it. It needs a second table, its transfer, and up to the table's memory again for each recovery. |
| A purger asks the log, which keeps that image, before it deletes under an old ticket | It is exact too, and costs hosts no memory. But guards cannot ask the log anything, and a Kafka consumer would have to wait for the answer. |

The image on the hosts is the one to build. The simulator's judge can then lose its excuse, `overtaken`.

## Test

`LostTicketsTest` runs the real ledger and a real table. Its cases for waiting numbers failed before the fix, and the one for
a number that is freed in the gap is the expected failure. Neither the model nor the random gaps check the new rule.
