# The simulator

## The problem

The bugs that break a lease protocol need two or three faults to meet within milliseconds. A drill makes
one such attempt in half a minute, and cannot repeat it. The cores of the log, the agent and the guard
have no threads or sockets, so one thread can run them all on a made-up clock.

## Choices

**A fake consensus, not a small Raft.** The product relies on one committed order, and on nothing about
who believes what. So the fake keeps one list, and is as unhelpful as Raft may be: nodes hear late, a
follower may apply an entry before the leader, a stalled leader keeps leading in its own mind, and a
successor inherits any prefix. The real library and its start gate are tested apart.

**Effects land as late as they can.** An open effect counts as landing when it is closed, when its
process dies, or when its receiver's limit ends. Drawing a landing time at random would waste most of
the runs in which something was wrong.

**Pauses inside the product's code.** A pause between tasks cannot fall between a check and the timer
being armed. Threads would cost determinism. Instead, at any read of the clock or call to the kernel, a
process may run the scheduler from inside that call, so the world moves on while it stands still. Such
pauses nest, and an outer one lasts at least as long as an inner one, which does no harm.

**A few kinds of fault per seed.** Each seed draws one to eight kinds, and one of three levels of harm.
The mild levels let the judge demand availability too, and not only safety.

## Clean results that meant little

The first version passed 8,000 seeds. Twenty planted bugs then showed what it could not see: three
survived 3,200 seeds each.

| bug that survived | why | what changed | seeds that failed then |
| --- | --- | --- | --- |
| no second check after showing the ticket | needs a pause at one point, and a revoke of that very grant during it | a fault that does both | 4 of 100 |
| a snapshot loses an epoch | with so few grants, the next revoke repaired the cell before anyone looked | a restart from snapshots and a new host at the end, and a try of every ticket | 17 of 100 |
| a report counts for members that it does not know | on an ordered link the roster always came before the feed | rosters can be held back | 3 of 100 |

One early alarm was the simulator's own: it blamed a kill at the moment of death, up to 99 ms after the
timer had fired, and by then the stubborn effect that deserved it had ended.

## Bugs that it found in the product

All three came to light once it read open receipts, damaged files in more ways and abandoned effects.

1. **An open receipt showed everyone as acknowledged** (30 of 100 seeds, with no fault needed). A follower
   applied a revoke and asked the leader how far it had come. The leader had not applied it, and listed no
   exceptions. Found by reading the sealer, and then confirmed here. Fixed in 4a4f5b8.
2. **A healthy worker was killed** (1 of 8,000 seeds). An effect may start 100 ms before it is due to be
   aborted, but the guard's thread could be asleep for 500 ms, which left 200 ms for an abort that takes
   300. Fixed in 040bab6.
3. **An older copy of a slot hid an open effect** (2 of 800 seeds), and the receipt was sealed early.
   Nothing in the slot had to go backwards for that. Both sides now check a count of the effects shown
   (4f169dc). The first two tries at the fix checked it too late, after a held revoke had been dropped.

No check in the slot can close the third entirely. If the guard is frozen, and the running agent has not read the slot
since the effect began, the older copy is just what a guard frozen a moment earlier would have left. The
kernel timer still holds the bound then, but the receipt can be early. The simulator injects this fault
and makes no allowance for it, so a rare seed may fail that way. None of the first 80,000 did. On a real host
a restore can no longer do this, since [slots are not files](host-memory.md).

**That alarm is gone.** The kernel's count later closed the case for all but a busy guard, and the manual still said that a rare seed might show an
early receipt, which teaches people to dismiss one. A fault aimed at the case (busy, rolled back, frozen half of the time) failed 4 of the first 100 seeds.

| option | verdict |
| --- | --- |
| Stop rolling back busy guards' slots | Loses the check that an awake busy guard is asked: `busy-guard-not-asked` would pass |
| Never freeze a guard after such a rollback | Every other fault would need to know, and the deadline would go unchecked in that case |
| **Excuse exactly that effect's receipt (`Rollbacks`), and keep the aimed fault** | Built. In 1,600 seeds it excused 76 effects, and none failed |

**There was a second such case,** which I had not looked for. Seed 5002047 (one of 3,200) put a *table* back by 22 ms, just after a revoke. No guard had looked
since, so one started a revoked effect 31 ms after the seal, and the agent noticed 36 ms after the rollback. While every guard was woken for every revoke, its acknowledged
position gave that away; [scanning](scanning-slots.md) lost this, and nothing said so. At first the manual stated it and the judge excused it (c2386fa6), which was wrong: the
product could be mended, and 0.1.0 did not have the fault. The agent now writes the table's position into each slot before it scans, one store a guard, and the excuse is gone.

My first form took an effect as hidden if the slot's count had fallen below the effect's. A busy guard shows effects in side lanes that leave that count
as it is, so effects are now numbered by the simulator. It follows that the agent's having scanned such an effect does not help it notice.

## The excuse is gone, and open work is judged

[The product now closes the excused case](rolled-back-slots.md). The judge also holds a receipt's open work to the record. On code that had passed its own tests, that failed 4 of the first 100 seeds, and rarer ones in 3,000:

| what the receipt said | cause |
| --- | --- |
| Work had stopped, while it went on | One hold on the revoke had ended and another had not; or the slot was lost, and could hide more |
| Nobody had work open | A hold on all later revokes was sealed by the lease; a restarted agent had no roster yet; or a new leader sealed on a departure before it had a report |

All are fixed in the product, and seeds 0 to 2,999 pass. One case is allowed, and is in the manual: a new leader that seals by a host's lease before hearing from it names nobody there. Waiting for the report would delay receipts for a dead host.
