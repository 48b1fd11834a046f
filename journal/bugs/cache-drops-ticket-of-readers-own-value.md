# A cached value of the reader's own had no ticket

## Who found it

An independent tester, a model.

## How it showed

An app read back its own encrypted value through a cached method. After its revoke, the entry was served to another app
and to a request with no reader. So was a session's attribute.

## Cause

An effect counted as a source only by the tickets that were new to the work. The reader's was not new, and was then
removed as only a reader's.

## Fix

Entries and attributes keep every ticket that an effect has named itself. `Ticketed.use` also tells the work of its
value, which is a source for rows if it has only the reader's tickets.

## Test

`WardIT.aKeptValueThatNoQueryHasReadEndsWithItsGrant` failed with the starter of 0.5.0, under both versions of Boot. The
tester's script now holds.

## Wrong guesses and failed fixes

Taking every ticket of a used value for a source was dropped. `GuardedCache.read(app, ...)` adds the app's ticket to the
value, and rows would have gained a reader's ticket.

## Cost

An entry that follows a `RestClient`'s call now ends with the first reader's grant. `Ticketed.use` looks its permit's
owner up, which was not measured.
