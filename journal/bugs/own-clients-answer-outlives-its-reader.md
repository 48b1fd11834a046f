# A cached answer of the application's own client outlived its reader

## Who found it
A model tester.

## How it showed
A `@Cacheable` method called another service by a `URL`, the JDK's `HttpClient`, `RestClient.create()` or
`new RestTemplate()`. After the first reader's receipt, another reader still got that answer. With a client from Boot's
builder, the entry ended.

It is a bug, and no stated limit: the manual said of any call that the entry ends with that grant, and these calls are
not refused.

## Cause
A work learns of [an asker](cache-hit-ties-row-to-first-reader.md) from the effect that the starter puts around a call.
Any other client only meets the write gate, which checks the work's tickets and tells it nothing.

## Fix
The gate tells the thread's work of each write to an undeclared network address, and the hook on the JDK's client tells it
of each request. The work's readers then become askers. A task on a plain executor tells the work that gave it.

A log's socket and PostgreSQL's driver do not count, or most entries would end with their first reader. Nor does a write
to a declared destination, which gets no patient's data, or to a Unix socket. A direct effect passes the gate unheard,
since it has named the grant that it acts under.

## Test
`WardIT.aKeptAnswerOfTheApplicationsOwnClientEndsWithItsFirstReader` was the expected failure. `soDoesThatOfAnyOtherClient`
is new, and failed without the fix in all four ways.

## Cost
Each such write takes the lock of its work's sources, which was not timed. Entries and attributes that a request fills
after any such call, even one that sent a mail, now end with its reader's grant.
