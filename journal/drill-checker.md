# Judging a drill from outside

## The problem

A full run has about 8 million jobs, written by 4,000 processes that may be killed at any moment, on
machines whose clocks differ. Some revokes never get an answer. Power and packets may be taken away by
faults that the history does not name. A checker that raises false alarms under those conditions gets
ignored, and one that allows for everything catches nothing.

## The format

Lines of tab-separated text, one file a process, one `write` for each effect. A line is then safe from
SIGKILL as soon as the call returns, with no flush to forget. It costs 1 µs (8 million writes, page
cache, one thread), against effects of a millisecond or more.

JSON lines and a binary format were considered and not built. JSON would load Jackson into each of 4,000
small JVMs. Binary would be smaller, but nobody could `grep` a failing grant out of it. The writer uses a
`FileOutputStream` because the guard aborts an effect with an interrupt, and an interrupt closes a
`FileChannel`.

Sets of components are ranges. With the whole fleet cut off for a minute, 40,000 receipts each fence 4,000
components: a list would be most of a gigabyte, and `0-3999` is six bytes.

## Unknown outcomes

The checker never decides whether an unanswered revoke counted. It keeps two bounds on each grant's epoch:
at least the accepted revokes, at most the sent ones. Late effects and lost epochs are judged against the
lower bound, and wrong refusals against the upper. An effect is tested against every later revoke of its
grant, and not only the first, since seals may come out of order.

## What a receipt can be held to

The first idea was that every component that had started and not ended must be listed. That is wrong in
two ways: a silent host is evicted in the end, and a component leaves the registry some time before its
process is seen to end. So a component is owed a place only from a lease that it saw, until the first sign
that it may have lapsed or begun to leave.

A compact receipt names exceptions only. "Not fenced" might mean "not registered", so a stopped component
is caught by name only if a receipt of that registry version was sampled in full, and otherwise by count.

## Cost

Two passes: the first holds everything but the lines about single jobs, and the second streams those.
A made-up history of full size (8 million jobs, 130,000 revokes, 4,000 files, a 60 s cut-off, 876 MB) was
judged in 12.7 s on 8 cores of a shared machine, with the heap capped at 400 MB.
