# A library's cache serves revoked data

## Who found it
A reviewer, a model, who saw that the manual's caveat had no known issue.

## How it showed
Ann's effect put a row in a Guava cache. After her receipt, Bob's effect got it and wrote it to a file.

## Cause
A hit runs no statement and makes no write, so nothing checks the tickets.

## Why it is open
No general fix is possible, as for [a library's buffer](refused-bytes-leave-with-next-patient.md). A cache is a map in
memory, and the guard cannot know whose data a value holds: the same effect may cache a row and a list of codes.
`GuardedCache` keeps the tickets with each value.

## Test
`OpenBugsIT.librarysCacheGivesNothingAfterTheReceipt` is an expected failure.
