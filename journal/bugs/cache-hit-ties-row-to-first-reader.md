# A cache's hit tied a row to the entry's first reader

## Who found it
A model tester, twice. Its script was lost.

## How it showed
A `@Cacheable` method called `RestClient` to look up a code. Another reader hit the entry and saved a row of their own.
The save got 500. With `carry`, the row got the first reader's ticket, so that reader's revoke deleted it. A session's
attribute did the same to a later request with another ticket.

## Cause
Since df5a0d6e, the tickets that an effect names count as those of data. The starter's own effect around a call names
all of its work's tickets, and so the reader's too.

## Fix
`EffectOpener` tells an output that Fenceline has begun from an effect of the application's. That covers the HTTP
clients, and any other output that a work hears of, such as a commit on a plain connection or an export. A mail, a log's
line and other writes through the gate were never heard of, and `WebClient` is refused.

A reader that only such an output has named is an asker. An entry or an attribute still ends with its askers, and so
does a response that has used it, or an entry that is filled from it. No row or record gains their tickets.

To keep the ticket in the entry alone would have let an outer cached method, or a slow response, outlive it. To treat
the application's `guard.run` in the same way would have let data that it has named get into a row without its ticket.

## Test
`WardIT.aKeptAnswerEndsWithItsFirstReaderAndTiesNoRowToThem` failed without the fix in all four ways.
`anAnswerWhoseTicketTheCodeHasNamedGetsIntoNoRowWithoutIt` guards the other side.

## Cost
An effect that names a reader reads a few frames of the stack, which was not timed. An entry in Valkey has one more
field at its end, and entries with and without it are read by both releases.

A row or a write that is made from a hit is no longer checked under the first reader's ticket, as before df5a0d6e. If a
service's answer is data of that grant, the method must fetch it inside `guard.run`. A call under the tickets of a job,
or of rows that the work has read, still passes those on as a guess, as the manual says.
