# Ending a grant at a date

## The problem
Consent is given for a period, and a grant had none. A job outside the log that revokes on a timer is late whenever it or the log is
down, and the fleet gets new leases before it catches up.

## Who holds the date
| option | |
| --- | --- |
| In the ticket, checked by each guard | Needs a true wall clock on every host, gives no receipt, and a renewed consent would need new tickets on all stored data. |
| In the log, as an ordinary revoke | Chosen. Hosts, guards and verifiers need no change. |

Only the second was built. The ends are rows in order of time, since 30 million do not belong in memory. Revokes do not touch those rows:
each is compared with the grant when it comes due. Only the leader reads them, and its entry names what it found. A scan while applying
would have had to wait for the store's writer on every node, or have given different results on each.

## Which edge of the time
The cluster's time is an interval, and a wide one when clocks disagree. By its later edge, one clock that is a year ahead could revoke a
year's grants, and purgers would delete their data. So the earlier edge decides, and an end is late for as long as a dispute lasts.

## Renewals
"No renewal while anything is due" would starve the fleet once ends come faster than commits. "Propose the revokes first" is not enough
either, since a proposal can be dropped while a later one commits. So renewals wait for ends that are over 0.5 s old until those have been
applied. With the 4 s bound, that stays within 5 s of the end.

A mass of ends at midnight therefore pauses renewals. With 1,000 in an entry, 300,000 took 4.0 s, which is longer than a lease. Overdue
ones now go 10,000 at a time, and took 2.7 s. Both are single runs on a machine with a load average of 40 to 80. An even 30 million a year
is 82,000 a night. Far more than 300,000 at one moment stops all work until they are done, which was chosen over access past the end.

## Moving an end
A repeated grant may be an old one, so it can only bring an end forward. Revoking and granting again to renew would kill the stored data.
So an extension names the end that it replaces, as a grant names its epoch.

## Late with healthy clocks
Ends went by the early edge of a receipt's time, and so did the rule that withholds leases. A receipt's time may be widened at will and stay true, so two widenings had been added without a thought for ends: 3 s in a
dispute, which one host 80 ms ahead causes, and a fifth of the age of each old sample, which a host that had left kept for 30 s. Work went on 4.7 to 5.0 s after an end. The outside judge allows an end to be as late as receipts are wide, so it saw nothing.

| option | |
| --- | --- |
| The log nodes' time alone | Nodes that run ahead together would revoke early, for good |
| Revoke late as before, and withhold leases by the nodes' time | Never early, and never late. But all work stops for 2.5 s at each end during a dispute, and for good if ends come steadily |
| **A time of their own, which covers what the clocks say and no more** | Built. Leases go by the nodes' time, but at most 0.3 s ahead of it |

Only the last was built. On three local nodes, the last effect came 0.03 s after the end with two of three hosts retired, and 0.02 s after it with the one host 80 ms ahead; one run each.
What is given up: if every clock is ahead, by different amounts, an end is early by the least of them. The 3 s used to hide that.

I first allowed 0.25 s, for hosts up to 150 ms behind. A generated case missed by 2 ms: a silent host that is behind contradicts the nodes until its sample has widened enough, and by then its early edge is 1.8 times as far off.
