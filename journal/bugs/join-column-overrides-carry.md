# A child gained its parent's ticket although it had stated its own

## Who found it

An independent tester, a model.

## How it showed

A new child said `carry(clinic)`, and was added to a `@OneToMany` with a `@JoinColumn`. The revoke of its parent's grant
deleted it.

## Cause

Hibernate sets that key by a second `UPDATE`, which leaves `tickets` alone, so the database added the work's source. A
`@DynamicUpdate` whose stated tickets are unchanged makes the same kind of statement.

## Fix

`EntityWrites` notes whose rows a flush changes by such statements. If they have stated their tickets, the statements
add none. If only some have, each row must have the work's tickets already. JDBC batches are sent late, so this is known
of a flush and not of a row.

## Test

`WardIT.anUpdateThatLeavesTheColumnOutKeepsWhatWasSaid` failed with the starter of 0.5.0, under both versions of Boot.
The tester's script now holds.

## Wrong guesses and failed fixes

The fix for bulk updates would have ended the loss alone, but with a refusal whose remedy is SQL that the application
does not write. A flag between Hibernate's events before and after a collection's update was dropped too: a failure
skips the second event, and a flag that stuck would leak.

## Cost

Each insert and update of an entity makes one reflective call. That was not measured.
