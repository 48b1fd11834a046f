# The new `protect.sql` took running 0.4.0 components off their tables

## Who found it

A model tester, on the running programs of 0.5.0 (PG1).

## How it showed

29 s after the owner ran the script, a 0.4.0 component got `FL003` for every statement on its protected table. The
manual says that this step needs no outage.

## Cause

0.4.0 asks `to_regproc('fenceline_guard.require_safe')` whenever its catalog is 30 s old. Version 5 gave that name to a
second function, and `to_regproc` gives null for an ambiguous name. The upgrade's tests imitated old clients in SQL, and
none imitated that question.

## Fix

The second function is now `require_safe_use`, and the script drops the old one. It first locks the protected tables,
since a 0.5.0 statement that is under way may be about to call it. A statement on no protected table can still meet that
moment, and fails once. The script is at version 6.

## Wrong turns

This was fixed once before, on a branch that never passed CI and was lost.

## Test

`OwnersIT.noNameHasComeToStandForTwoFunctions` forbids a newly overloaded name in the schema, which covers every
other lookup by name too. It failed on 0.5.0's jars.

## Cost

New components need the new script, which locks each table briefly.
