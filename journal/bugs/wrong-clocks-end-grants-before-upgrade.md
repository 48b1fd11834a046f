# Open: wrong clocks end grants early until the fleet is declared upgraded

A model found it by reading, while it wrote down the argument for safety. Release 0.5.0 does the same.

An end that is in doubt is held, and revoked only once it has surely come. A cluster that began before 0.5.0 cannot hold until `hold fleet-upgraded`, since older guards would ignore a hold. So it
revokes by the wall clocks, and clocks that are set ahead purge valid data.

Such a log has three choices, and none is safe.

| Choice | What it costs |
| --- | --- |
| Revoke, as now | Valid data, if the clocks are wrong |
| Leave the grant live | Data gets out past its end, if the clocks are right, as after every long stop |
| Give no leases until the time is confirmed | One grant's end stops the whole fleet |

The remedy is the declaration, which is the last step of an upgrade.

`MixedReleasesTest.anEndInDoubtIsNotRevokedBeforeTheFleetIsDeclaredUpgraded` is the expected failure.
