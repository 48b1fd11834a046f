# A stopped node went on making its start-up cache

## Who found it
CI. `ConsentExampleIT` passed all its assertions, and then JUnit could not delete `lib` in the unpacked release.

## Cause
A log node without an ahead-of-time cache starts `fenceline prepare` after its first minute. That JVM was detached, and takes about 25 s of processor time at the lowest
priority. If the cluster was stopped meanwhile, it created files in `lib` after `down` had returned. The example's cluster lives for a little over a minute, so it met this now and then.

The first guess, made without CI's output, was that the example released its four ports before it used them. That race is real and is fixed too, but it was not this failure.

## Fix
The waiting shell is a process group of its own, and already held a pipe from the node. It now kills its group when that pipe closes. The group also ends itself when the cache is
made, so no process id is kept that could be reused. A killed run leaves a partial file, which the next one removes.

`setsid` would have been shorter. But where Linux schedules by session, a new session makes `nice` mean nothing.

## Test
`LauncherTest` runs the real launcher with a script for its JVM, stops the node, and waits for the cache's lock. It failed on the old launcher.
