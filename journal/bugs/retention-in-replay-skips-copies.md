# Retention during a replay skips jobs that have copies

## Who found it

A model that tested the running system.

## How it showed

Retention came while 600 lifted jobs were running. Between 192 and 294 never ran, and nothing was logged.

## Cause

Copies were looked for only at a takeover or a seek backwards. When Kafka reset the position forwards, the stretch
counted as read.

## Fix

Every jump forwards now passes one check before the backlog hears of it, whether it shows in a poll's first record,
between two records, in a record that cannot be deserialized, or only in the position. If the hole may hide a kept job,
the consumer goes back into it and reads the copies. The two earlier checks are gone.

The suggested fix was `auto.offset.reset=none`, which turns each gap into an exception. It was rejected on paper: it
means imitating each of Kafka's reset policies, and compaction raises no exception.

The first draft remembered a stretch that had proved empty for good. Under `latest`, a second seek into it would have
been reset to the log's end, and the records in between taken for a harmless hole. That was found by reading, and each
seek now clears the memory.

## Test

`SpareCopiesIT.retentionInTheMiddleOfAReplayLosesNoJob`, under three reset policies. The seeded `BacklogTest` does not
model retention.

## Cost and what is left

A consumer asks for its positions once a second. While a new owner catches up in a topic with holes, as transactions and
compaction leave, each poll costs one more request for each such partition. Neither was measured.
