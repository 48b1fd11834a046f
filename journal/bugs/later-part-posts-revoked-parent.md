# A later part posted a parent that had been revoked

## Who found it

An independent tester, a model.

## How it showed

A job listed visits and posted each inside `Work.begin`. The first part loaded their shared lazy parent, and the second
posted its name 6 s after the receipt.

## Cause

The tickets of entities that stayed went only to the response, and a job has none.

## Fix

If the work around a part can reach an entity that stays, that work may have read it, so all of its outputs are checked
for it and no row inherits from it. For the other entities, `Leftovers` keeps which tickets lead to which, and a later
read gains all that its row leads to. That replaced two separate searches of the context.

## Test

`WardIT` crosses each way to hand work on, and each way to reach an entity, with a row, a cache, a call and a response.
The calls of `listed` and `queried` failed with the starter of 0.5.0, under both versions of Boot.

The tester's script no longer reaches its check. It waits for a line that the job prints after the refusal, and the
guard now withholds that line, since the job has a revoked ticket. A copy that prints inside `Permit.outside()` holds,
with the same check.

## Wrong guesses and failed fixes

Giving the outer work the tickets of all that stays is simpler. It was not built, because all entities stay in a
transaction that writes, and every part after the first would have to state its tickets.

## Cost

One revoked parent now stops all later parts of such a job, as a revoked visit in its list always did. Speed was not
measured.
