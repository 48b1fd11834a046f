# A broker's limit on timestamps blocked a partition

## Who found it
A model tester, on release 0.6.0.

## How it showed
With `log.message.timestamp.after.max.ms` at five minutes, held jobs never ran from their spare copies, and their
partition waited.

## Cause
The marker that finds the end of the copies was stamped ten minutes ahead, to pass the topic's own limit on old records.

## Fix
The marker has no timestamp, which brokers do not check. Setting the limit on our topic would have mended neither
existing topics nor a consumer whose clock is slow. New topics of copies also forbid unclean elections.

## Test
`SpareCopiesIT.copiesRunThoughTheirTopicTakesNoTimeThatIsAhead`. I did not run it without the fix.

## Cost
A managed Kafka must allow `unclean.leader.election.enable=false` on a topic. I tried none.
