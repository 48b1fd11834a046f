# An export sent an earlier part's revoked entity

## Who found it

An independent tester, a model.

## How it showed

A later part sent a name 6 s after its receipt. It reached it through an `@Embedded` association, as an entity that is
no `GuardedEntity`, or in an `EntityManager` that the handler had made.

## Cause

A part knew its entities by a mark in `GuardedEntity`, looked only in Spring's contexts, and did not look into
embeddables.

## Fix

A part's entities are now those that a context did not have before it. A context becomes known when it loads something.
`Associations` follows Hibernate's types, so it enters embeddables, ids and maps' keys. An entity of a protected table
with no tickets of its own stands for all that the part has read.

## Test

`WardIT` crosses each way to hand work on, and each way to reach an entity, with a row, a cache, a call and a response.
The responses of `embedded`, `plain-entity` and `own-context` failed with the starter of 0.5.0, under both versions of
Boot. The tester's script now holds.

## Wrong guesses and failed fixes

Detaching those entities too looked natural. It was not built, since a program that changes one after its part would
then lose the change in silence. Only immutable ones are newly detached.

## Cost

An export that loads changeable plain entities of protected tables gathers all its parts' tickets, unless each part
clears the context. Speed was not measured.
