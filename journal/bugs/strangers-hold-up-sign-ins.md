# Callers without a token could hold up every sign-in

## Who found it
A model that read the manual, which stated it as a limit.

## Cause
All callers without a token counted as one, so 64 open requests took every place for a person's sign-in, and 1,024 every place for a host's.

## Fix
Such a caller counts by its address, as its connections did already. Their memory is a pool of its own, since many addresses must not outweigh the tokens.

## Test
`StrangersTest` fills the places from one address, and calls from another.

## Cost
The pool is a sixteenth of the heap. Callers behind one balancer still count as one, and a flood from very many addresses still takes nearly all places.
