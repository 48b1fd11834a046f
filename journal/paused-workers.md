# Sparing a paused worker

## The problem
With 1% of 4,000 workers paused, about 520 were killed in five minutes, nearly all with nothing of theirs revoked. A worker
that is paused inside a direct effect cannot move its timer on, and its agent, which knows that all is well, cannot do it for it.
A replacement has to be as safe as the timer when agent and worker are frozen together. So the deadline must stay in the kernel, and
the agent must be able to put it off.

## Options
The figures are how long a spinning process went on running after its deadline, over 100 trials (5 for the last two that were measured), on a shared
virtual machine with a load average of about 45. The probe is `journal/probes/kill_timers.py` at c55fda2b.

| option | median, worst (ms) | why not |
| --- | --- | --- |
| **The worker's own timer, with SIGKILL** | 0, 0.04 | Chosen. Only the worker can move it |
| The agent or the socket watchdog kills the worker | | It may be frozen too, and thaw after the worker |
| A helper has the timer, and its death closes a pipe that sends the worker SIGKILL | 0.8, 1.4 | The helper must be scheduled in order to exit. After a suspend both wake at once, so the worker has that millisecond, long after the bound |
| The same, with the helper at idle priority on the worker's core | 2.4, 136 | Past the 100 ms that the bound allows the kill |
| The timer sends SIGSTOP, and the agent resumes the worker if all is well | for ever | Whoever paused the worker resumes it too |
| A `timerfd` that both hold, set to signal the worker | for ever | The kernel sends no signal for it |
| A TCP keepalive on a socket that both hold, set to signal the worker | not built | It counts in jiffies, which leave a suspend out, and in whole seconds |
| A native thread in the worker, which the collector does not stop, moves the timer when the agent says so | not built | As safe as today, but it needs C in the guard, and does nothing for a process that is stopped whole |

I expected the helper to do. It is killed even while stopped, and is usually quick enough. But it turns a promise that the kernel keeps in an interrupt into one
that rests on the scheduler. `models/pause.pml` has the four designs that fail.

## The choice
The timer stays, and the number of kills is unchanged. The native thread is the one safe way that I found of riding out a collector's pause. A
service that cannot afford the kill has two means today: receiver-enforced effects, which arm no timer, and holding the permit only around the write.
