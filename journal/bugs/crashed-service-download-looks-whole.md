# H10: a crashed service's download looked whole

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A service was killed between two gzip members. The reader got 400 of 1,000 records in a body that ended properly.

## Cause
`GZIPInputStream` takes any `IOException` for the end while it looks for another member.

## Fix
The raw body's failures are made unchecked. A body that only its connection delimits must also end in a line break, or
its last line is withheld.

## Test
`ProxyIT.aServiceThatDiesBetweenTwoGzipMembersBreaksTheDownloadOff` failed with the jar of 0.3.0. Its script then exited
with 0.
