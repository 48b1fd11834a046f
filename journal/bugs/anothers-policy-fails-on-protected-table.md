# `protect` broke another owner's policy

## Who found it

The author of [the fix for an owner's own policies](policy-that-reads-protected-table-fails.md), a model.

## How it showed

After `protect`, a read of the other owner's table failed with `42501`.

## Cause

A policy is bound to the table and not to its name, and only its own table's owner can bind it anew.

## Fix

`protect` and `begin_migration` now refuse before they change anything. They name the policy and the remedy, which is to
run them as a role that owns both tables. A table that keeps its grants is not refused, since the policy can still read
it.

## Test

`ValidWorkIT.protectRefusesToBreakAnotherOwnersPolicy`, which failed without the fix. It replaces an expected failure
which asked that one owner's `protect` mend the other's policy, and PostgreSQL lets nobody do that.

## Cost

Such a table's migrations need the wider role. No statement is slower.
