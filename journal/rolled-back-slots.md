# Closing the rolled-back slot's early receipt

## The problem
A guard that started over 4,096 effects between two wake-ups stopped copying its count to the kernel ([scanning](scanning-slots.md)). The agent asked it instead, and
gave up after a grace of 30 ms. If its slot had been put back and it was frozen, the receipt completed over an open effect. The same held, with no grace, if it had died with a request on its way.

The simulator excused the case, and so widely that a planted grace of 2 ms passed 400 seeds. Its script also ran without `-ea`.

## Options
A slot from just before an effect is the same as one in which nothing has begun. So either something outside the slot changes with every effect, or the agent waits.

| option | a frozen busy guard costs receipts | an effect of a busy guard costs | |
| --- | --- | --- | --- |
| The grace (60f61fd6) | 30 ms, and can be wrong | nothing more | The fault |
| Wait for its answer or its lease (f9850ad6) | all of its pause, up to 4.4 s, for every revoke in the cluster | nothing more | Built. One busy component's pause for garbage collection would be in the fleet's p99 |
| **Tell the kernel of every effect (8b9efdaa)** | nothing | a system call, under one lock | Built and kept |
| A count in the kernel for each thread | nothing | a system call, in parallel | Not built: a descriptor for each thread, to be carried through hand-overs, and a new slot format |
| `mlock` the slot | | nothing | Not built: it rules out swap, and no other way to put a copy back |

The receipts' column is from `ReportsTest`, on its simulated clock. The second design remains for guards of 0.2.0, whose slots have the same format, so no upgrade needs two agents on a host.

## The price
`EffectsBench`: empty effects in a loop, three runs of each in turn, on a shared 32-core virtual machine with a load average of 40 to 61. Both sides are 60f61fd6, the second with the guard's
core from 8b9efdaa. Each cell is one thread's time, and the factor on eight threads. The second design left the guard as it was, so the first row stands for it too.

| | direct | overlapped | receiver-enforced | `check` |
| --- | --- | --- | --- | --- |
| before | 1.6 to 1.7 µs, 5.7 to 7.7 | 0.27 to 0.31 µs, 4.4 to 7.5 | 0.21 to 0.29 µs, 3.5 to 7.0 | 0.09 to 0.11 µs, 5.9 to 8.9 |
| after | 2.2 to 2.6 µs, 1.4 to 1.6 | 1.0 to 1.3 µs, 0.7 to 0.8 | 1.0 to 1.2 µs, 0.7 to 0.9 | 0.09 to 0.13 µs, 6.6 to 9.0 |

`ftruncate` alone takes 0.6 µs from C there. One process now starts 0.6 to 0.75 million effects a second on eight threads, where it started 3.5 to 33 million.
A component with fewer than 16,000 effects a second already made this call for each, and loses nothing. One that needs more can put many tickets under one permit, or screen with `check`.
The receipt is the main job, so its tail was chosen over the rate of empty effects. No fleet run compared the designs.

## What went
The grace, the busy mode, [side lanes](guard-lanes.md) with their ranges of entries and their timers, and the simulator's excuse. `grace_millis` is still accepted, and does nothing.
The planted bug `busy-guard-tells-no-kernel` puts the shortcut back.

## What is left
The count is in the first page. A later page that goes back by itself, under a guard with over 128 tickets open, is not noticed, and never was. The manual used to give a swap device's older page as its example,
which claimed too much. A count in each page came later ([the bug](bugs/later-page-rollback-hides-effect.md)).

## The outside judge
It excuses a component's absence from receipts around a hand-over, and offset that with a rule for direct effects only. The rule now covers receivers' commits and every guarded route's landings. The doctor plants one of each.
