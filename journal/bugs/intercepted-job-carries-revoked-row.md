# A dead letter carries another grant's data if an interceptor made its value

## Who found it

A model that tested the running system.

## How it showed

A listener filled a field from another grant's row, and failed. A new process exported that field from the dead letter
8 s after the row's receipt.

## Cause

The [earlier fix](retry-topic-carries-revoked-row.md) made a value again from its bytes. It returned any object that no
deserializer had made as it was, so it undid nothing behind a `ConsumerInterceptor`.

## Fix

Such a value is made again by showing the interceptors a fresh copy of the original record. Giving the handler the
value from before the interceptors was simpler, but an interceptor may redact. Giving the letter both grants' tickets
would lose a valid job to another's revoke.

The first version did the same for Spring's own interceptors, and its test used both kinds at once. That test passed
without the fix. Spring gives its handler the record from before its own interceptors, so they hid the bug and needed
no fix. That half was removed.

## Test

`JobsIT.evenIfInterceptorsMadeTheValueThatWasFilledIn`.

## Cost and what is left

A listener with such interceptors keeps a shallow copy of each record until its next poll, which was not timed. After
such a failure, a second instance of each interceptor sees that record.
