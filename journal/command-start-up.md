# The command's start-up

## The problem
`fenceline revoke` took about 3 s for a revoke that needs milliseconds. A class-loading log showed over
5,600 classes, with nearly all the time after the command line had been parsed: the HTTP client, TLS and
JSON mapping. The machine was heavily loaded throughout, so user CPU time is the steadier figure.

| option | user CPU of one revoke | cost |
| --- | --- | --- |
| The first compiler tier, serial collector, no logger | 2.7 to 3.0 s | |
| **And a dynamic class archive** | 2.0 to 2.2 s | 31 MB; about 2 s more for the run that makes it |
| And an ahead-of-time cache instead | 1.7 to 2.0 s | 49 MB; 6 s more CPU for the run that makes it |

## The choice
The archive gives most of the gain for a third of the cost. It is tied to the exact JDK, so it cannot be
shipped. The JVM can make one by itself on any first run, but that run might be `--help`, which loads
nothing useful, or an urgent revoke. So only a successful `up` or `status` makes it, and it is renamed into
place. It lies beside the jars, so a rebuild removes it.

Two seconds is still slow for a command. A second, lighter HTTP client for the command alone might help,
but would be a second copy of failover, and was not tried. Anything that revokes often should use the API or a file.

## When to rebuild
File times are useless once a tree has been copied. The launcher compares a hash of the sources with one
stored beside the jars, and only where there is both a git checkout and Maven's own output.

From the first command to a verified receipt took 38 s in a fresh clone (with Maven's downloads already
cached) and 21 s from the release archive, on nine busy cores.
