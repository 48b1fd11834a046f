# A stateless session stored text without its source's ticket

## Who found it

An independent tester, a model.

## How it showed

An `update` or an `upsert` inside `guard.run` stored the source's text under the row's old tickets, and it was served
after the receipt.

## Cause

A stateless session takes the entity's state before any callback, so what `@PreUpdate` changed was not written.

## Fix

`EntityWrites` settles the tickets in the events before an insert, an update and an upsert, and puts them in the state.
That also mends the lead that a stateless insert failed inside `guard.run`.

## Test

`WardIT.aStatelessSessionStoresItsSourcesTickets` failed with the starter of 0.5.0, under both versions of Boot. The
tester's script now holds.

## Wrong guesses and failed fixes

The first version took an entity without tickets for a new one. Hibernate 7 calls `@PrePersist` before the event and
Hibernate 6 does not, so under Boot 4 an insert was judged as a change and refused. The state that Hibernate took now
decides.

## Cost

It was not measured.
