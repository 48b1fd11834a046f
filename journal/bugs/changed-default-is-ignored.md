# F4, in part: a changed default is ignored

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A default that was set on the stored table was ignored, and one on the view was lost at the next migration.

## Cause
The view has a copy of each default, so that `SET x = DEFAULT` works.

## Fix
`protect` and a migration keep whichever was set later, by its catalog row's age. Until then Java refuses a table whose
stored default is newer, once it has read the catalog again. Python does not notice.

## Test
`MigrationsIT.aDefaultThatIsSetOutsideOneIsNeverIgnored`. It failed on 0.3.0, and passes now. The finder's script was
not run again.
