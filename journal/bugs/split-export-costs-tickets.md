# A withdrawal and its replacement in two commands cost the grant its tickets

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
One command loaded a withdrawal, and the next the Consent that replaced it. The grant was revoked and given again, so its old data stayed unreadable.

## Why no fix is possible
Take two histories. In one the patient only withdrew, and in the other a replacement is in a file that has not been loaded yet. With no paging links, the
first command has the same bytes and the same log in both, so it must do the same in both. In the first it must end with a complete receipt, and
`WithdrawnAccessIT.wholeExportsEndTheGrant` requires that. After a receipt, the old tickets must never work again, since epochs only go up. So the second
history loses them too. A delay would help only if the second command came within it, and would hold up every true withdrawal for that long.

Where the input does differ, by its links or its `total`, the revoke is put off already.

## Test
`WithdrawnAccessIT.aReplacementInALaterRunKeepsTheGrantsTickets` is an expected failure.
