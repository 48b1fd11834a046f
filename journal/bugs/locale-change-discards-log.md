# F1: a change of locale sets sound data aside

## Who found it

A model that made cases from public bug reports.

## How it showed

Restarted under fa-IR, all three nodes moved their data to `damaged-1`. By reading, a snapshot list that could not be
opened did the same.

## Cause

Sizes and indexes were formatted in the locale's digits and compared as text. The library's reader of the list fails
alike on damage and on a failed open, and `Files.exists` is false on any error.

## Fix

Numbers are written in ASCII, and any decimal digits are read. An archived file is found under either spelling of its
number. The list is read by our own code, and only a missing or malformed one is damage.

## Test

Two tests in `DamageTest`, and `ArchiveTest.segmentsAreFoundWhateverLocaleWroteOrReadsThem`. They were not run without
the fix. The tester's script now exits with 0.
