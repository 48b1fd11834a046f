# A withdrawal and its replacement in two commands cost the grant its tickets

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
One command loaded a withdrawal, and the next the Consent that replaced it. The grant was revoked and given again, so its old data stayed unreadable.

## Fix
The first command cannot know whether a replacement will come. So it holds the grant, and the log revokes it after a day. See [the design](../doubts-become-holds.md).

## Test
`WithdrawnAccessIT.aReplacementInALaterRunKeepsTheGrantsTickets` was an expected failure.
