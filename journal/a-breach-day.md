# A breach day, run from the manual

## The run
Three nodes, 140,000 grants, and a light load of about 20 single calls a second, on three crowded cores. The steps were the manual's commands: tokens, a declared
store, a confined `watch`, a preview, a hold, a revoke with a bar, the case's list, the owner's statement, the bundle, and both verifiers with the cluster down.
The leader was killed after the list's first page. The list went on, and had its 120,000 grants exactly. Everything verified. No component was registered,
and it was run by the model that had read the code, so it is no test of a stranger's reading.

The black box's plan `one-breach` ran once, with a killed leader, a paused one and a disk that went back: 631 pages of the stream, 81 lists and 54 statements, with no
violation. Its doctor's 15 new faults were all caught. CI does not run that plan, since it depends on speed.

## What was mended
- The page on a breach ended at the list, and did not say that the hold stays open.
- From a tester's leads: a bundle passed beside another case's report of erasure; `watch` could print `complete through N` before the events up to N;
  a confined search could confirm a withheld case; and names such as SEPT2 had no apostrophe. The change to `watch` has no test of its own.

## What is left
- `watch --follow` printed "Still trying" at the failover. A wait of 10 s that is broken off starts again, and the two can outlast its patience of 15 s. It went on by itself.
- `verify` does not compare a report's last receipt with its bundle's, and accepts a zip that lacks its last parts as the proof of a shorter time.
- Not tried: whether a row of an unconfirmed grant, whose whole app was revoked after a recovery, is called held and so not counted as kept.
- The Node verifier does not check that a bundle's parts meet.
- A list's pages now overlap, but that gain is not measured, and nor is a list under the peak.
