# A guard for eight threads

Side lanes were later [removed](rolled-back-slots.md); the last commit with them is f9850ad6. They [came back](side-lanes.md) with a count each.

## The problem
An effect took one lock and two system calls. The targets were 0.25 µs, and six times one thread's rate on eight. A process with nothing open
must not become killable to pay for that.

All figures are from `EffectsBench` on a shared 32-core AMD EPYC virtual machine with a load average of about 40, one run each.
"Overlapped" is a direct effect while another is open, so that the timer is not touched. Each cell is one thread's time, and the factor on eight.

| | direct | overlapped | receiver-enforced | `check` |
| --- | --- | --- | --- | --- |
| one lock (6be0406) † | 1,331 ns, 2.4 | 332 ns, 0.6 | 320 ns, 0.7 | 364 ns, 0.6 |
| lanes, one reading of the clock, and a `check` that shows nothing † | 1,378 ns, 5.0 | 195 ns, 0.9 | 213 ns, 1.1 | 99 ns, 0.9 |
| with ticket tags, and no stray write | 1,396 ns, 6.9 | 273 ns, 5.1 | 242 ns, 6.9 | 113 ns, 6.0 |
| the clock read into native memory, not a `long[]` (ebc3b38) | 1,252 ns, 7.0 | 226 ns, 6.3 | 201 ns, 6.5 | 103 ns, 9.3 |

† Against a stand-in for the log that sends no tags, and under the profiler.

Three later runs, with a load average of 94 to 169, gave factors of 3.0 to 6.1, where threads that only read the clock got 4.0 to 6.2.
Three more at 27 to 36 are the [manual's](../docs/performance.md): direct 1.23 to 1.49 µs, overlapped 0.20 to 0.26 µs, and every factor 6.4 or more.

## Lanes
A lane is a lock, a timer and a few entries of the slot. Only a guard that is already too busy to be scanned unasked opens more than one, so an
ordinary guard's slot is as small to scan as before. The agent did not change, and neither did the slot's format: a lane's entries are ordinary
ones, and the slot's count stays odd while lanes are open, which the agent already took to mean that entries may change.

Each lane counts its own effects, and the guard checks those counts before it acknowledges. One count for all would be a shared cache line.
Adding the lanes' counts up for the agent is unsound: after an old copy of the slot is put back, one lane's progress hides another's loss.

One thing is weaker than before. Suppose that a busy guard freezes, and someone puts back a copy of its slot from since its last wake-up. The agent used to
notice if it had looked between the effect and the overwrite. For an effect in a side lane it no longer does. The kill timer still holds the deadline.

Every wake-up shuts the lanes for 4,096 effects. In a storm of revokes a busy guard is woken far more often, and so gains less. That was not measured.

## The miss: a lone direct effect
Arming and disarming a timer takes 770 ns from C on this machine; two calls of `getppid` take 380 ns. No design with two system calls meets 0.25 µs.

| option | why not |
| --- | --- |
| Leave the timer armed for a while after the last effect | It would cost what "overlapped" does. A process that is paused just then is killed with nothing open |
| Move the timer far off, and do not disarm it | Slower: 1,015 ns a pair |
| Let the agent disarm the timer of a frozen guard with an empty slot | Only the process itself can set a POSIX timer, and a `timerfd` sends no signal |
| Let the agent do the killing | A frozen guard on a host whose agent is frozen or dead would wake and write |
| Arm only when the effect reaches intercepted I/O | Native code and mapped files would lose their deadline, and every real effect would still pay |

The last three were weighed on paper. A cache hit hands its value to arbitrary code as a direct effect, so it has the same floor, against 25 ns for a
plain hit: 1% was measured, and the target is 20%. A queue with a permit a job already overlaps its permits, and ran at 83 to 85% against a target of 95%. Its
profile is led by reading the table's cell and the first touch of each ticket. Both ratios are from three runs with a load average of 76 to 116.

On one thread the cache gained nothing: 427,000 to 475,000 hits a second, against 488,000 in one run before this work (955ddb8).

## A wrong guess
With lanes, even the read-only `check` did not scale. I blamed the binding's array argument and replaced it, which gained 10 to 45 ns and no
scaling. The cause was one line: a table without tags stored `null` into its cache of them on every check, so all threads wrote to one object.
