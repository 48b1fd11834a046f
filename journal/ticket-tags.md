# Tickets for epochs that were never granted

## The problem
A ticket was current if its stamp equalled the sum of two cells, and a revoke raises a cell. So the next stamp was good on every host from the moment of the revoke, granted or not.
A ticket raised by one, with its CRC mended, ran. Raised by two it looked newer than the table, was "lease expired" for ever, and blocked its queue.

## Options
| option | verdict |
| --- | --- |
| A "live" bit in each cell | Every grant would have to reach every host before its ticket works, and a whole-app revoke has no cell per grant. It does not tell a made-up stamp from a table that lags |
| Random steps in place of one | Cells stop packing, and a stamp that is too high still waits for ever |
| A longer ticket with a MAC | Tickets are stored in users' columns and headers, at their present length |
| **A 32-bit keyed tag in the high half of the cluster field** | Chosen: the same length, and a wrong tag is final at once, however far the table lags |

Only the last was built. The tag is SipHash-2-4, written out so that a check allocates nothing, and tested against Guava's.

## Stored tickets
They have no tag and must stay valid, so low stamps need none. That alone would keep the hole open: raise an old ticket by one after its revoke. So a cell's first revoke after the
upgrade jumps past the highest stamp that 0.1.0 left, and the jump is taken out of the epoch that users see. What remains is a grant revoked before the upgrade and not since:
its next stamp is untagged, and the table cannot tell whether 0.1.0 granted it.

## When tagging begins
It first began with the cluster's upgrade. The black-box check's upgrade plan showed what that did: until a host was upgraded, its 0.1.0 guards took every ticket that was granted again
for another cluster's, and set 106 valid jobs aside in 8 s. I had read "stored tickets stay valid" as the whole of compatibility.

| option | verdict |
| --- | --- |
| Upgrade the hosts first | A new agent cannot talk to an old node |
| An operator's command | Whoever forgets it keeps the hole for good |
| Begin when no old agent is registered | An old host that reboots, or is cut off, leaves the registry, and comes back to tagged tickets |
| Keep the names of the hosts that are still old | The list would be written with every entry, and a retired host would stay on it |
| **The same as the third, but wait a day if an old agent leaves with no other agent on its host** | Built. The documented steps put the new agent beside the old, so they cause no wait |

With that alone, the plan refused no valid job, but forged tickets ran: tagging never began. An agent of 0.1.0 does not leave the registry when it stops, and was evicted only
after an hour. It is now evicted once the new agent on its host has renewed steadily for a whole fence wait without it, which also takes its dead components out of the receipts.

A host that is already out of the registry when the last node is upgraded is not waited for, once the others are done.

A table without a sound key treats a tagged ticket as too new, never as revoked, so damage drops no job.
