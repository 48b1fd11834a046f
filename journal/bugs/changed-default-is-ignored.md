# F4: a changed default is ignored

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A default that was set on the stored table was ignored, and one on the view was lost at the next migration.

## Cause
The view has a copy of each default, so that `SET x = DEFAULT` works.

## Fix
`protect` and a migration keep whichever was set later, by its catalog row's age. Until then the server refuses each
write through the view, in Java and Python alike. The first fix left that to `verify()`, which was up to 30 s late, and
stopped a whole service for one table.

## Test
`MigrationsIT.aDefaultThatIsSetOutsideOneIsNeverIgnored` failed on 0.3.0, and
`ValidWorkIT.aRunningServiceNeverIgnoresAChangedDefault` after the first fix. Both pass now. The finder's script now
holds.
