# Open: a listener that had left its group once stored its row

`OffsetsIT.norDoesOneThatHasLeftItsGroupForTakingTooLong` failed once, on a machine at a load of 200, and passed in five other runs.
The broker already showed the group as empty, and the listener's row was then committed. The job was valid, so nothing leaked, but
such a commit can overwrite a later owner's.

The cause has not been traced. My guess is that the consumer learns of its own departure a moment after the broker does, and that
the test's next owner, being only an offset, leaves no claim in the database. It should be run many times under load, and judged as a
bug of the product until that shows otherwise.
