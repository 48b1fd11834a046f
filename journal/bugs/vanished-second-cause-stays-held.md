# A grant stayed held once the second cause of its hold had vanished

## Who found it

A model tester of [the fix that caused it](second-withdrawal-falls-to-older-export.md), with the real command.

## How it showed

Two incomplete loads showed two withdrawals, and the server then deleted the second Consent. Whole exports left the
grant held, and exited with 4. Before that fix they revoked it.

## Cause

Each cause now has a hold of its own, and an export that lacks one looks like an older export.

## Fix

None was tried. The earlier fix stays, since its bug lost data for good, while this one only puts a purge off. In 900
random histories, that fix made 10 better and none worse. The known issues listed this under
`deletion-on-incomplete-page-stays-held`.

## Test

`SecondWithdrawalIT.aWholeExportRevokesIfTheSecondHasBeenDeletedSince` is the expected failure.

## Cost

An operator must load the history, or use `--overrule`.

## The fix in 0.6.0

Under [one rule for the age of exports](../newer-exports.md), an export that began after the second withdrawal revokes the grant. The
test now gives that time, and passes.
