# A broker that was cut off from its controller hid spare copies

## Who found it

A model tester, with three brokers behind proxies.

## How it showed

Jobs were held and copied while one broker was cut off, and retention removed them. Clients then reached that broker
before its controller did. After the lift, 6 of 16 groups ran none of the jobs, and committed past them.

## Cause

The consumer took one broker's word that the copies' topic did not exist. Such a broker answers from old metadata.

## Fix

The controller must confirm that a topic is missing, by validating a request to create it. If it has the topic, or does
not answer, the partition waits, and new clients ask again.

## Test

`RetentionTest.aBrokerWithOldMetadataHidesNoCopy`.

## Cost

Each read in a hole asks the controller up to three times. While there is no controller, a partition waits at a hole that
may hide kept jobs, and so does a group with no offset that starts at the end. That was not timed.

## The census

A census lists the copies' topics by their prefix, which only a broker can do for it. If the cut-off broker had led the
jobs' topic, the census could ask nobody else, and count no copy. A model found that by reading. The tester's script did not
show it, since its jobs were still in their own topic.

Kafka's clients cannot be tied to one broker. So before the topic, and again before the copies, `CurrentBrokers` waits until
the controller has committed a new record, and every broker in service has fetched and applied it. New clients then start
from those brokers alone. A deposed controller commits nothing, and a broker that has been fenced holds no census up. Joining
every broker's list would need no new right, but the list of brokers may be just as old.

The tests are `CutOffBrokerIT`, on two real brokers, and `SpareCopiesIT.aCensusThatMayNotAskTheControllerFails`.

A census now needs `Describe` on the cluster, and waits twice for a record that comes every 0.5 s. That was not timed. It
always fails if the controller's idle records are turned off. A Kafka client that cannot ask a named broker for its features,
such as 3.9, confirms what each has fetched, but only what one has applied. By reading, a broker that fetches and does not
apply could still mislead that client. So could one that returns to service in mid-census, in the moment before it has caught
up.

The first version made every census fail under ZooKeeper, although the manual allows Kafka 3.6. Such a cluster has no log to
ask about, so its census now goes on unchecked, as it did before. `CurrentBrokersTest` shows that with a stand-in.

## What is left

Under ZooKeeper, a cut-off broker can still mislead a census. That case has no test.

The cut-off broker may have led a copies' topic that already existed, and give a consumer its old end. The expected failure is
`RetentionTest.norDoesOneThatOnceLedTheCopiesTopic`, with a stand-in for the brokers. The census's check would serve, but every
consumer would then need KRaft and a right on the cluster, and would wait for it at each hole. That was not built.

The controller also tells nothing to a consumer that lacks the right `Create`, which the manual asks for. Treating that as a
missing `Read` is a small change. It would stop each lagging consumer that may only read, although its group never made a copy,
so it was not made. That case has no test.

## The rest is closed

A consumer now appends a marker to each topic of copies that exists, with `acks=all`, and must have read up to it. A deposed
leader cannot confirm one. It does so where it asked the controller before: at each read in a hole, and every 10 s among harmless
holes. The marker claims the offset -64, which is in no block of real jobs, so earlier releases pass it over and delete it. With
-1 it would have stood for job 63. `norDoesOneThatOnceLedTheCopiesTopic` now passes, with its stand-in for the brokers.
`CutOffBrokerIT.aDeposedLeaderOfCopiesConfirmsNoMarker` shows that a real one gives its old end, and confirms no marker. Each marker makes a producer, which was not timed.

A consumer without `Create` now takes no job, and a census under ZooKeeper is refused.
