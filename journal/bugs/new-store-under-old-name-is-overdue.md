# A new store under a retired name was overdue at once

## Who found it

A model that audited the journal, and then a tester, a model, who showed it.

## How it showed

A store was erased on time and retired. Another owner's store under that name was overdue a second after its
declaration, even for the erased case.

## Cause

A name kept its first date, so that retiring and declaring could not be used to gain time.

## Fix

The row now keeps what the earlier store owed as a range: after its last stated position, and up to its retirement.
Those revokes keep their old limit, and all others run from the new declaration.

## Test

`ErasureIT.aNameThatIsDeclaredAgainStartsAnewButForWhatItOwed`.

## Cost

Three more fields in a store's row.

## What is left

A name that is retired twice keeps one range for both, so a revoke from between the two stores can be due early.
