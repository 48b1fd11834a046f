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

## Cost and what is left

Each read in a hole asks the controller up to three times. While there is no controller, a partition waits at a hole that
may hide kept jobs, and so does a group with no offset that starts at the end. That was not timed.

By reading, the same broker can still mislead in three ways, of which none was reproduced. It may have led a copies' topic
that already existed, and give its old end. The controller tells nothing to a consumer that lacks the right `Create`. And
a census lists the copies' topics by their prefix, which only a broker can do for it. There was no time to try a fix.
