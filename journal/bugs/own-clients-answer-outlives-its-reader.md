# Open: a cached answer of the application's own client outlives its reader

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

## Why it is open
It was found too late for an attempt. The design to try is that the gate tells the unit's owner when it lets a write to
an undeclared socket through, and that the hook on the JDK's client does the same.

## Test
`WardIT.aKeptAnswerOfTheApplicationsOwnClientEndsWithItsFirstReader` is an expected failure.
