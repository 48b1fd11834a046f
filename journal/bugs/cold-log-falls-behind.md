# Open: a cold log on saturated cores falls behind for longer than it did

## How it showed
The black box's short run failed in CI. Its judge found no violation, but its doctor had no dated grant to plant a fault in. That run starts its load on a
cluster that is seconds old, while a dozen other JVMs start on the same ten cores. None of the 60 dated grants of the first 6 s was answered within the
recorder's 2 s. They did take effect, and those that I looked at ended on time.

## It is a regression
The run was cut off after its load, and two or three copies ran at once on ten cores each.

| | dated grants that were answered, in each run |
| --- | --- |
| 33add5af | 26 of 60; 24 of 60; 49 of 54; 34 of 55; 21 of 60 |
| 3569d968 | 0 of 60; 4 of 60; 27 of 60; 12 of 51; 0 of 60 |
| With no rehearsal in the plain Java guards | 33 of 57; 0 of 60 |
| With direct appends only while no other entry is open | 0 of 51; 0 of 51; 12 of 54 |
| With no loop ever borrowed | 0 of 25; 0 of 25; 18 of 50 |
| With both of those | 0 of 25; 0 of 51; 14 of 47 |

The earlier code answers lookups in time again after 3 s or less. The new code either does the same or needs 7 s and more.

## What is known of the cause
It has not been found. My three guesses are the table's last rows, and none of them ended it. In one look, the log's threads waited for a core three to four
times as long as they ran, and the API's loops took 1.2 cores against 0.6. The recorder drops each connection whose call times out, so once calls take 2 s every
further one costs a TLS handshake, which would explain two such distinct outcomes. What tips it over more often is open. The next step is to bisect the
commits between those two with this run, and to run them with nothing beside them.

## The test
My first mend added dated grants after the load. A checker, a model, rejected that: it changed a failed test's workload, could leave ends under load untested, and
loosened the promise `recovers`. It was taken back, so the plan, the recorder and the judge are as they were.

The fault of the test was the doctor's. The judge also judges a dated grant whose caller got no answer, but the doctor could plant only in an answered one. It now plants the
same five faults in any grant that was revoked at its end. On the record that failed in CI it catches them all. The slowness is a known issue with no
expected failure. A second checker, also a model, read this mend. One case could have been caught by another rule than its own, and now picks only a grant whose end
was not moved. It also noted that a run with no answered dated grant now passes the rules on second requests and late work with nothing to judge. That needs a floor
of coverage once the slowness is fixed.

## The check still fails now and then
After that mend it ran ten times, two at once on ten cores each, and **two runs failed.** In one, nothing was accepted for 8.1 s from the third second on. The judge found no
violation, but the doctor lacked a listing and a token's use to plant in, and missed `fleet_that_stays_stalled`. In the other, the judge said that a token which is withdrawn in
the sixth second had never worked. Both fit this slowness, though I traced neither further. So the check does still notice it, and it was left as it is.

An eleventh run failed too, with no acceptance for 7.6 s, and only by missing `fleet_that_stays_stalled`. That miss was the doctor's own fault. The case took away the
effects after the load, but not those of a sweep, which the slow start had put off until the 14th second. It now takes both, and is caught on both records. Nobody else has
checked that change, and the whole job has not run since.
