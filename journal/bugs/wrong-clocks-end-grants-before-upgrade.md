# Fixed: wrong clocks ended grants early until the fleet was declared upgraded

A model found it by reading, while it wrote down the argument for safety. Release 0.5.0 does the same.

An end that is in doubt is held, and revoked only once it has surely come. A cluster that began before 0.5.0 cannot hold until `hold fleet-upgraded`, since older guards would ignore a hold. So it
revoked by the wall clocks, and clocks that were set ahead purged valid data. Clocks that were set back let grants outlive their ends.

Such a log has three choices.

| Choice | What it costs |
| --- | --- |
| Revoke, as before | Valid data, if the clocks are wrong |
| Leave the grant live | Data gets out past its end, if the clocks are right, as after every long stop |
| Give no leases until the time is confirmed | One grant's end stops the whole fleet |

Only the last costs time and nothing else, so it was taken. The log revokes by the earliest time, and the rule that no lease is renewed past an overdue end does the rest (`EndTime.withoutHolds`). No entry changes.

A doubt with no end in it stops nothing, and a rolling upgrade raises none. The alert pages, and the status says that work stops. Mended clocks, `time confirm` or the declaration lets work go on.
`time confirm` cannot count the grants that it would revoke on such a log, so it gives the number of live ones as its bound. No test covers those two messages.

`MixedReleasesTest.anEndInDoubtIsNotRevokedBeforeTheFleetIsDeclaredUpgraded` was the expected failure. The two cases after it failed before too. They run one core with a stand-in for an agent.

One trial ran real processes. Release 0.4.0 made three nodes and a grant, and was stopped across that grant's end. It showed that `fenceline up` waited for a lease, and after 90 s would have killed the nodes
that the operator needs for the confirmation. It now returns with a note, which no test in the repository covers. In a second run the host had no lease, another revoke got its complete receipt, and the confirmation revoked the grant and brought the lease back.
