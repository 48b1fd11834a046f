# M44: a send whose answer is lost is stored twice

## Who found it

A model that compared the manual with its promises.

## How it showed

The leader appended a record, its answer was lost, and the repeat was appended too.

## Cause

The repeat needs a new timestamp, so it is a new record to Kafka's client, with a new sequence number.

## Fix

None. A version of the producer was built that looks for the first copy in the partition before it repeats. It stored
one copy in 3 of 3 runs in which the frozen follower came back at once, as it does in the test. It stored two in 3 of 3
runs in which the follower stayed frozen for 5 s more. A record that is appended and not yet replicated is invisible to
readers, and may still be committed or be truncated. Guessing that it will be committed loses a job. The look-up also
needs the right to read the topic, which a producer of patients' data should not have. So it was dropped: it would have
made the test pass and left the bug.

Waiting for an answer means appending something else to the application's partition. The broker would drop a repeat that
kept the old sequence number under a new timestamp, but Kafka's client cannot send one, so that needs a producer of our
own. The promise is that a job is stored at least once, and no copy lands after a later send.

## Test

This is a limit and no bug, since both copies keep their tickets, so docs/kafka.md states it.
`ThreeBrokersIT.aSendWhoseAnswerIsLostIsStoredTwiceWithItsTickets` has the former expected failure's faults, and asserts
what that page says.
