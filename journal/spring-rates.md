# What the starter costs

## The problem
A service kept 17 to 25% of its plain rate. Prototypes put the floor at about 75% for reads and 70% for a listener.

## Measured
`RatesBench` alternates the two services in short turns, with their databases, brokers and clients on six or eight cores. Each
figure is one run's median share of the plain rate. Runs that were cut off gave none.

| Case | 0.4.0 | Now |
| --- | --- | --- |
| One row | 21, 25% | 77, 78, 78% |
| 20 rows | 17, 19% | 70 to 75% in five runs |
| A listener that saves and sends | cut off | 56, 57% |
| The same with one key, so that each commit waits for a send | 15% | 35, 37% |
| One encrypted value; twenty | | 73 to 77%; 68, 71% |
| A search page, which nothing was tuned on | 19 to 23% | 68 to 77% |
| An edit | 24, 25% | 38%, and 52 to 54% once a child's update took the short path |

## What each change gained
Most came from the database's short paths: a search page went from 8 round trips to the plain 2. The two listener rows
differ mainly in whether a commit waits for the last job's send, so [queued sends](deferred-sends.md) gain about 20 points.

A response's sink now waits 50 to 100 ms for its connection's next request, and a database's socket keeps its sink while it
is in use. It was made again every 5 ms. Together with the short paths, a search page went from 61 system calls to 19, against
a plain 9. Neither change was timed by itself.

A prototype left the database's socket uncovered. That lets late bytes reach the server, and the profile gave the cover only
about 5% of a listener's processor time, so it stays.

## What is left
The listener misses its 60%. A job takes 790 µs in the service and 590 in PostgreSQL, against 290 and 300. The service's
profile is flat. The server's was not taken, and is the place to look next. Twenty encrypted values miss their 75%.

One run under Flight Recorder's experimental sampler of processor time ended in a reset connection, at about the moment
that the recording changed files. No run without that sampler did, and the cause was not found. A later try did
not bring it back: three cases ran for eight turns each under that sampler, with files of 1 MB, and every response was right.
