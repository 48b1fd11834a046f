# A paused or deaf effect gets its process killed

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
A component that was stopped for 5 s inside a direct effect was killed, although nothing was revoked. So was one whose
effect only computed after a revoke, which is deaf-effect-ends-process.

## Cause
The kernel's timer is all that holds the deadline, and it can only end the whole process.

## Why it is a limit
A stopped process cannot know that nothing was revoked, and may write with its first instruction.
[paused-workers](../paused-workers.md) measured the ways of letting another process move the timer, and each can be
late. A deaf effect may also be between a hook's check and its system call, or in native code, and the JVM has no safe
way to stop one thread. To spare either would trade a crash for a leak.

## Test
The manual states both kills, and `LimitsIT` asserts them.
