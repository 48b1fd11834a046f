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

## From 1.6 s to 0.8 s
The next guesses were an ahead-of-time cache and a lighter HTTP client. A timeline of class initialisation by thread showed
that neither was the main cost. These are wall times on 8 cores, the middle of four to six runs.

| step | one revoke |
| --- | --- |
| The class archive alone | 1.6 to 1.7 s |
| The ahead-of-time cache instead | 1.4 s |
| With it, only the named subcommand's options read, and the client waiting for its threads to end | 1.04 s |
| And JSON, TLS and Vert.x set up on other cores meanwhile | 0.81 s |
| **The same with the class archive instead** | 0.85 s |
| With the cache, one key share in the handshake | 0.1 s less |

About 0.25 s passed after the answer was printed: the JVM waits at exit for threads that are in native code, and the event loops
were still closing. The cache's lead all but vanished once loading ran in parallel, and it cannot hold picocli, whose class files are too
old, so the archive stays. Setting up in parallel also won on two cores, 0.74 against 0.92 s. A second HTTP client
would be a second copy of failover, and would still pay for TLS in a cold JVM, so it was not tried. `--help` takes 0.5 s.

Reading only the named subcommand's options was measured by itself later. `backup --help`, which reads one, took 0.41 to 0.47 s, and `help backup`,
which reads all, took 0.78 to 0.85 s (five runs each, in turn, at a load of 38 on 32 cores).

## When to rebuild
File times are useless once a tree has been copied. The launcher compares a hash of the sources with one
stored beside the jars, and only where there is both a git checkout and Maven's own output.

From the first command to a verified receipt took 38 s in a fresh clone (with Maven's downloads already
cached) and 21 s from the release archive, on nine busy cores.
