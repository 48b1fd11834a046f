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
