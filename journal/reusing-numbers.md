# Reusing grants' numbers

## The problem
A grant's number names its cell on every host, and there are 2 billion. None was ever freed, so by arithmetic a
cluster with a billion grants and 3,000 new ones a second refused all new grants after four days.

## Options
| | |
| --- | --- |
| Wider numbers | A new ticket, and each host's table grows for ever |
| A generation in the ticket | A new ticket too, for what the cell already is |
| Free the number in the revoke | Each revoke would write its patient's row again, and that of an app names no rows. It is also too early; see below |
| **A slow walk frees them, and the cell is never reset** | Built. Tickets, agents and guards do not change |

Only the last was built. The ended grant keeps a short row, since a late grant request must still lose to its epoch. So
the disk grows with the grants ever made, and a patient's limit of 10,000 counts ended ones.

## The rules, and how each was found
- **The revoke must be sealed.** A second revoke of an ended grant waits for an open effect only because it raises the same
  cell. A comment in `Revokes` said so. The entry names each grant's epoch, or a grant that was made and revoked again meanwhile would
  pass on the older seal.
- **A cell with the turns of a hold stays.** A grant can end with its app while its own cell is held.
- **The cell rises between two owners.** My first version lacked this, and passed its model and the simulator. I found it by
  reading how a recovery picks a ticket's key. If a grant ends with its app and its number is reused in a gap that is then lost,
  the second owner's ticket fits the first owner's cell, once that is confirmed. Raising a cell needs a revoke to carry it to the hosts, so such numbers wait in a
  second queue, and each revoke raises four. Raising a whole row of them at once would have added 30 KB to one revoke's feed.
  The simulator's recoveries do not reuse numbers, so only the model and `ReuseTest` cover this rule.

## Checks
`reuse.pml` fails without each of six rules. The simulator's seeds from 1,500,000,000 reuse numbers at once, and caught the four `reuse-` bugs in 13 to 92 of
100 seeds. On a running node with 12 million grants, every app was revoked and 200,000 grants were made. All got old
numbers, and a guard passed them. It refused 100,000 old tickets as revoked, of which 1,605 had a number that was in use again.
Whether the walk keeps up with 3,000 ends a second at a billion grants is arithmetic: it reads up to about 250,000 grants a second.
