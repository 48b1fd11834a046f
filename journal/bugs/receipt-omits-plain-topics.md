# Open: a receipt does not name unencrypted topics

## Who found it

The author of encrypted values, a model.

## How it showed

A producer listed a topic in `fenceline.plain.topics`, and its component's row in a receipt looked like any other.

## Cause

It is that of [the missing declarations](receipt-omits-declarations.md). A producer is made after its guard has
registered, and a member never changes.

## Fix

Nothing was built. One design needs no new format: the producer opens a second guard that is named for the topic.
Reading `HostGuard` showed that opening one changes the write gate's state for the whole process. That member would
also leave with its producer, while the records stay readable, so a receipt without it would still prove nothing.

## Test

`GuardedQueueIT.aReceiptNamesATopicWhoseRevokedJobsStayReadable` is an expected failure.

## Cost and what is left

A topic is plain only if a producer's setting names it.
