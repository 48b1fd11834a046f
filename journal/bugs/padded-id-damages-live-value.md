# A padded id makes a live value look damaged

## Who found it

A model that tested the running system.

## How it showed

With an id column of `char(10)`, a letter that a query found could not be opened, rewritten or purged. The tester saw
the last two with a `Long` in `numeric(19,2)` too.

## Cause

A value is bound to the id as Java wrote it, and the database gave another spelling back.

## Fix

For a padded column, a value is now tried with each amount of padding. A number loses its trailing zeros. Refusing such
columns at the start was rejected, since it would strand their values and break ids that fill their column. Trimming
every id was rejected too, since in a `text` column `a` and `a ` are two rows, and one's value must not open in the
other.

## Test

The set-up of `KeyRotationIT` reads by a padded id, and can destroy its key only if both kinds of row were rewritten.

## Cost and what is left

A value in a padded column is decrypted at least twice. That was not measured. Ids that ignore case were not tried.
