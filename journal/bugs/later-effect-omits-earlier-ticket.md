# Open: a later effect omits the ticket of an earlier one's data

## Who found it
A model, by reading, as it fixed [a write after an effect](write-outlives-earlier-effect.md).

## Cause
An effect is trusted to name the tickets of its data. So text from an earlier `guard.call` that is saved or written inside a later
`guard.run` has only the later one's tickets. That is as in 0.6.0.

## Why it is open
Nothing tells this from a loop of effects over patients. To add the earlier tickets would purge each row with any earlier patient, and to
refuse would stop every such loop. An untried idea is to count only those earlier effects that have returned a value. It has no test.
