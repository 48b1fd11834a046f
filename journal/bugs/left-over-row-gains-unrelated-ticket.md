# A row that a part had loaded gained another patient's ticket

## Who found it

A fixer, a model, by reading the code while fixing a bug of the same kind.

## How it showed

A part loaded Bob's row. The work around it read Ann's, and then changed Bob's, which gained Ann's ticket. Her revoke
would have deleted it.

## Cause

The rule against guesses relied on the changed row being among the work's sources, which it is not if a part has loaded
it. The fix for stateless sessions had just opened a second way to this.

## Fix

`Inheritance.ofStoredRow` counts a stored row as a source of its own, whoever loaded it, so the write fails with the
remedy.

## Test

`WardIT.aRowThatAPartHasLoadedTakesNoUnrelatedReadForItsSource` failed with the starter of 0.5.0, under both versions of
Boot.

## Cost

Each changed entity searches the work's sources once more. That was not measured.
