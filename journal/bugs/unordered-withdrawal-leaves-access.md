# A withdrawal that cannot be ordered against a grant leaves it live

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
A portal made a grant, and a withdrawn Consent with an earlier date and no `meta` was loaded. The command named it with status 4, and the grant stayed live.

## What was tried
Every such withdrawal was made to win. In `WithdrawnAccessIT` and `ConsentDecisionsIT`, 12 of the 64 other cases then failed. They require that an old
record ends or shortens no newer grant, or is named.

## Fix
Nothing tells a withdrawal of today under an old date from an old one. The grant is held until a person decides. See [the design](../doubts-become-holds.md).

## Test
`WithdrawnAccessIT.aWithdrawalThatCannotBeOrderedStillStopsAccess` was an expected failure.
