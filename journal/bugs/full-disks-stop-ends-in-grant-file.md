# Full disks kept a file from bringing an end forward

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

`grant --file` stopped at its first batch of new grants. A later row's earlier end was neither sent nor named, and a
guard worked past it.

## Cause

The command did not handle a refusal for lack of room, as `consent` does.

## Fix

It sends that batch's live grants alone, marks the other rows `no_room`, and goes on. Their ends stay owed to the next
run.

## Test

`NoRoomIT`, which gets the same refusal from the quota of apps.

## Cost, and what is left

Such a run exits with 4, where it exited with 1.
