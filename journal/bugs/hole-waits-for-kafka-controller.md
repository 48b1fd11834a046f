# Open: a partition waits at a hole while Kafka has no controller

## Who found it

A model, by reading [the fix for a cut-off broker](cut-off-broker-hides-spare-copies.md). It was then shown on two real brokers.

## How it shows

A consumer had run the first job of a compacted topic when the controller was killed. The other broker had the topic and the group.
The consumer ran neither job behind the hole within 25 s, and logged that the controller did not say whether its copies' topic exists.
With the controller left alone, it ran both.

## Cause

A hole may hide a job that an earlier owner kept and copied. Only the controller can prove that there is no topic of copies, and its
word serves for 10 s. By reading, a consumer that has passed the end which its partition had at its first hole asks no more, unless it
keeps jobs itself.

## Designs

None was built. Each was weighed on paper.

| Design | Obstacle |
| --- | --- |
| Ask once, at the takeover | An earlier owner's copier may make the topic later, so a cut-off broker could again cost a job. |
| Go on if no broker knows of the topic | Kafka's clients cannot be tied to one broker, and the dead ones cannot be asked. |
| Make every partition's topics of copies at the takeover, and rely on markers | It takes two topics for each group and partition. A marker also waits if a replica has died with the controller. |
| Name the copies in the group's offset before making them | A failed commit would delay a copy, offsets expire, and earlier releases do not do it. |

Waiting costs time and no job, so it stays.

## Test

`CutOffBrokerIT.aCompactedTopicIsReadWhileItsControllerIsAway` is the expected failure.
