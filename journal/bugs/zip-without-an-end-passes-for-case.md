# A zip file that lacked its first or last part passed for the case

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

`verify` exited with 0 for a large case's zip file from which the first or the last part had been deleted. The first fix
added a warning. The Node verifier gave that warning for every part, so a whole case looked the same there.

## Cause

What is left is a true proof of a shorter time, and no part says what was asked for.

## Fix

The names say it. The parts of a whole case are `part-NNNNN.bundle`, as they always were, and those of a range that was
asked for are now `range-NNNNN.bundle`. Both verifiers refuse parts of the first kind that do not reach both ends of
their case, zipped or not.

| Option | Why not |
| --- | --- |
| Sign in each manifest that it is one of several | It needs a new leaf. Whoever wants to mislead can still ask for a range, which is signed as truly. |
| Refuse every bundle of a case that has a range | Those of 0.6.0 must still verify for what they say. |
| Put the range in the zip file's comment | The Node verifier sees only the unzipped parts. |

## Test

`CaseFilesIT` runs each row through both verifiers, and `BreachDayIT` drops the ends of a real case.

## Cost, and what is left

A zip file that 0.6.0 made for a case and a range is refused until its parts are renamed. A name is not signed, so renamed
parts pass as the range that they prove, with the warning that it may be only part of the case.
