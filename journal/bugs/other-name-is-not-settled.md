# An app's other name was neither revoked nor given back as its own was

## Who found it
The new `ConsentTimelineIT`, in its first runs. I found the opt-out's case as I wrote its model.

## How it showed
After a withdrawal from a part of an export, a later permit revived a portal's old ticket. A denial that a grant had
outlasted turned the hold of its withdrawal into a revoke. An opt-out revoked its own exception's app under the other
name.

## Cause
The other name was disputed, and any permit settles a dispute. Three checks asked whether any denial touches the grant,
and not whether one is new.

## Fix
That grant is now claimed and held as withdrawn, and only a replacement gives it back. The checks go by new denials, or
by the grant's time. An exception spares both names that it gives.

## Test
`ConsentTimelineIT` failed on five histories in turn, and passes with the same seed. `ConsentModelIT` checks holds
again, which it had ignored since holds came.

## What failed, and what is left
The new model has no ends that pass, and its recovery only marks the record. Nobody else has checked it against the
manual.

## Cost
The class takes about 45 s.
