# One lost DNS packet costs a host its lease

A tester, a model, stopped a follower and dropped one DNS question. Valid jobs were refused for 2.9 s. Netty looks names up
on the event loop, so the redial of the dead node blocked the agent's sound links for the C library's 5 s.

`Lookups` does that on other threads, for agents, feeders and log nodes alike. Netty's own DNS client was not used, since
it bypasses the system's name services, and names that work today might stop. Numeric addresses take no other thread.

`FramingTest.aLookupThatHangsLeavesItsThreadFreeAndThenEndsTheAttempt` cannot be compiled without the fix.
