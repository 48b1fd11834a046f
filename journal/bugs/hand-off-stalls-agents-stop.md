# A task that its effect joins waited for the next agent

## Who found it
A reviewer of changed tests, a model, during work on release 0.4.0.

## How it showed
While an agent stopped, a task that had been handed on inside an open permit did not start. An effect that joined it
stalled, the agent could not drain, and it gave its leases back after 1 s. A change to `HostIT` had hidden this.

## Cause
A recall lets a thread that is inside an effect begin others, since the agent is waiting for that effect anyway. It knew
only the thread's own effects.

## Fix
A hand-off carries its `Origin`: the open effects that it was made in, and those that they in turn work for. While any
of those is open, the task may begin. So may a write that the JDK's HTTP client makes for an effect. The agent reads one
word to see that a slot is empty, so it cannot miss the overlap.

The earlier form of `anEffectThatIsOpenAsTheAgentStopsMayBeginOthersInsideIt` cannot come back. It stops the agent, and
probes for other work, from tasks that it hands on inside its permit. Those are now part of the effect, so the agent
would wait for its own stop, and the probe would rightly be admitted.

## Test
`HostIT.anEffectThatIsOpenAsTheAgentStopsMayJoinTheTasksThatItHandsOn`. Without the fix, that failed.
