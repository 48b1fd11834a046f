# Exact sources, and guesses

## The problem

Too few tickets on a row leak it, and too many let another patient's revoke delete it. The starter took three indirect
signs for exact knowledge: tickets that differed in a merge, the work that was current at a flush, and all the tickets of
the work that had filled a cache. The options below were weighed by their cases, and only the chosen ones were built.

## The application's word

Only `carry` and `deriveFrom` set it. A Hibernate listener takes it from a merged object to the managed one. It ends with
the work that first saved it, so an entity that is kept and saved again by another job inherits that job's tickets.

| option for `deriveFrom` with a changed input | what is wrong with it |
| --- | --- |
| Always add the job's tickets | A summary of the lab's rows would die with the app whose job only asked for it |
| Flush first | Every other changed entity that has yet to state its tickets would fail |
| Chosen: settle just the inputs that Hibernate finds dirty | It asks Hibernate's persistence context, which is not a JPA interface |

## What a cache's hit passes on

| option | a code's name, cached in Ann's job | a job's text that the code puts into a cache |
| --- | --- | --- |
| All the filler's tickets | Ties Bob's row to Ann | Right |
| Only what was read between miss and put | Right | Leaks |
| Fail whenever the two differ | Every later job fails | Fails, with the remedy |
| Chosen: the reads for `@Cacheable`, and a guess for the application's own put | Right | Fails, with the remedy |

A guess holds the work's commits and response like any read, but no row inherits from it. A session's attribute is a
guess too. The choice trusts that a cached method's result follows from its key and its reads. One that takes data in an
argument outside its key is still evicted with that data's revoke, but a row that is made from a hit lacks those tickets.

## Entities in a cache

Hibernate fills a lazy association after its owner is cached. Adding each later read of the work to the entry would tie
it to unrelated patients, and refusing lazy associations would stop most services that cache an entity. So the put notes
each association that is not loaded yet, and the entry is a miss once one is. A value with no entities costs a hit nothing.
