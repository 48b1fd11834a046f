# A mass of doubted ends is held at the hosts before its holds are made

## The problem
No lease is given until hosts know of every overdue end. Ends that are revoked are [announced](leases-and-ends.md) first, at 180,000 an
entry. Ends that came while the time was in doubt took the ordinary path of holds, at 2,000 an entry, each with a read and a write of its
patient. A model tester saw a million of them refuse a bystander's work for 16.1 s. Since a doubt now lasts until an operator ends it, a
midnight's mass can well fall into one.

## The options
| Option | Verdict |
| --- | --- |
| Give leases while a doubted end is overdue | It leaks, since the end may truly have come. |
| Announce as for revokes, with the feed ahead of the ledger | A hold's value depends on the holds and lifts that come before its receipt. Another hold and its lift would free the grant at the host. |
| One hold for the whole mass, as a recovery has | No grant would have a receipt or an id for its own hold, and settling needs both. |
| **Hold the ledger's own cell at once, and make the hold later** | Chosen. Tables and snapshots are right with no further state, and a mark in the order of ends tells a lift to leave the cell alone. |

`AnnouncedHolds` has the invariant, and `doubted.pml` is the model. Each of its four rules fails the model when it is taken out.

## What it costs
- Until its hold is made, a lookup, a list or a grant request of such a grant gets 429. The other answer would show a ticket with no hold,
  which hosts refuse as held.
- Every announced end gets its hold and then its lift or revoke, even if the clocks are put right a second later. Freeing the cells directly
  would need a second walk, carriers for its changes, and would stop work with no record. So at most 4 million are announced at a time. A
  step of a year would otherwise hold a hundred million grants within a minute, and take hours to give them back.
- Ends that come while the holds are being made are held too, even if the doubt is over, and are then revoked as their holds are settled.

## Tests
`DoubtedMassTest` has 200,000 ends, of which the host must know before its first lease, with under 10,000 holds made. Its other cases put
a lift, a revoke, an app's revoke, a lookup and a snapshot into the middle of a mass. The simulator has too few grants to reach a mass, so
this rule has no planted bug there.

## A wrong first draft
The mark stopped just after the last announced end. A renewal asks whether everything up to the present is fed, so none counted until the
last hold was made, and nothing was gained. The first test caught it.
