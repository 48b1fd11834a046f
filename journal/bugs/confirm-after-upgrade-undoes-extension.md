# Open: a confirmation that is repeated after an upgrade undoes an extension

## Who found it

A model tester, by reading the code.

## How it showed

In a unit test, a grant was confirmed with an end and then extended, both in entries of release 0.5.0. After the upgrade,
the same confirmation gave it the earlier end again. It has not been shown on the running programs.

## Cause

The ledger [remembers each confirmation's end](second-confirm-keeps-later-end.md) only from entries of version 6 on.
Without that row, a repeat looks like a corrected export.

## Fix

None was tried. The state of 0.5.0 is the same whether the later end came from the first export or from an extension.
Ignoring the earlier end would let access outlive a corrected export. A hold at that end would be safe in both cases, and
needs a new version of entries.

## Test

`RecoveryTest.norDoesARepeatAfterAnUpgrade` is expected to fail.

## Cost

None.
