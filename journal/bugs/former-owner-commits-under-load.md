# A listener that had left its group stored its row

## How it showed
`OffsetsIT.norDoesOneThatHasLeftItsGroupForTakingTooLong` failed once, on a machine at a load of 200. The broker already showed the group as
empty, and the listener's row was then committed. The job was valid, so nothing leaked, but such a commit can overwrite a later owner's in a
store that does not know the owners.

## Cause
The starter counted `max.poll.interval.ms` from the moment that a poll returned. Kafka restarts its timer within the poll, before it waits for
records and deserializes them. So the consumer left its group earlier than the starter thought, by as long as those steps had taken. Load only
made them longer. My first guess, that the consumer hears of its departure late, was wrong.

## Fix
The time counts from the poll's start, which is never later than Kafka's. A poll waits for at most a twentieth of the interval, so that
waiting for records takes little from a job. With Kafka's defaults no poll is shortened. The exemption for a consumer that is inside a poll is gone.

## Test
The same test with a deserializer that takes 3 s failed at its first run without the fix.
