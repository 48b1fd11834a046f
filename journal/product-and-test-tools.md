# The product does not depend on its test tools

## The problem
The manual said that nothing in the product depends on `verification/`. But the command imported the harness, and the release archive held the drill, the checker, the workloads and the journal.
It also held about 30 source files, listed by name only so that the manual's links would work.

## What the command needs
`up` and `prepare` find free ports. `demo` starts workers, freezes one, and cuts a host off through a proxy. The README starts with it, so it must stay in the archive.

| option | cost |
| --- | --- |
| The command gets its own ports, child process and proxy | A second copy of most of the harness's 500 lines, which [one-harness](one-harness.md) had removed |
| The demo moves to the developers' tools | A release would have no demo, and `up` would still need free ports |
| The demo stops the far agent, and has no proxy | It would no longer show a host that runs while it is cut off |
| **The harness moves to `common/`** | Nothing is copied, but the product ships the proxy's other faults and a few helpers that only tests call |

The last was chosen. The harness needs only Netty, and its package and Maven name are already published. Maven Enforcer now fails a product module that depends on a module of `verification/` outside
its tests. Adding the checker to the command's dependencies failed the build, as it should.

## The drill's jars
The drill is gathered in `build/bench`, which has its own copy of the product's jars. Running from that directory alone would measure stale code after a build of `deploy/dist` alone.
So the launcher takes the product from `build/lib`, and adds only the jars that are not there.

## Links that leave the archive
`bin/release` rewrites a link to a file that only the repository has, to its text and its path. A link that is dead in the repository too is left as it is, so `ArchiveIT` still finds it.
The other option was to have no such links, which would have cost readers of the repository their way into the code and the journal.
