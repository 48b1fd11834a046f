# A spare copy did not check its topic's timestamp rule

## Who found it
The author of [the copies' deadline](spare-copy-lands-after-receipt.md), a model, by reading.

## How it showed
After the rule was taken off a topic of copies, the consumer went on sending there, so a stalled copy of a revoked job
could be stored after the receipt.

## Cause
Reading a topic's settings needs a right that consumers are not asked to have.

## Fix
`CopyRules` checks before each send. It reads the settings if it may, and otherwise sends an empty marker that is 1,001 ms
old by the leader's clock, which the rule must refuse. It puts a missing rule back, since the topic is ours.

| Option | Outcome |
| --- | --- |
| Require `DescribeConfigs` | Every consumer that has the documented rights would stop at the upgrade. |
| Always send the marker | Brokers count each refusal as a failed request, and operators alert on those. |
| Only stop copying | This was the earlier objection, since retention may then remove held jobs. It is now left for a consumer that may not alter the topic. It logs the command, and [has the jobs in memory](retention-removes-kept-job.md#from-the-poll-to-the-copy) meanwhile. |

## Test
`MakingCopiesIT.aMissingTimestampRuleIsPutBackBeforeTheNextCopy` and `noCopyIsSentWhileTheRuleCannotBePutBack`, with and
without the right.

## Cost
A batch of copies takes one more request. That was not timed.
