# A spare copy can come after the census that missed its job

## Who found it

A model tester, by reading.

## How it showed

A copier read an encrypted job, and was paused. Retention removed the job, and a census found nothing under its retired key.
The copier then stored the copy, and the key could still be destroyed. By reading, the partition then waited at that copy until
its offset was moved.

## Cause

The copier asked for a key's grant only if it had sealed the record itself. An encrypted job was copied under whatever key it
had, however long after its read. The same went for a copy that was moved to the topic for records that are set aside.

## Fix

A job whose key is not known to be current is sent only within 5 s of its read, and is otherwise read again. That is checked
inside the copy's permit. A census with a retired key waits 8 s between the topic and the copies, so it meets the job or its
copy. If there are topics of copies, it waits again and reads what they have gained, for a copy that moved meanwhile. That
covers one move of each copy, and no test makes such a move.

Kafka's consumer fetches ahead, so a record's age is taken to be its reader's. The copier makes a new reader when it meets such
a job with one that is 2.5 s old.

Two designs were dropped on paper. Refusing a copy under a retired key would lose each older job whose hold outlasts its
retention. Reading each original again within the send's own second could fail for ever, if the jobs lie far apart.

## Test

`SpareCopiesIT.noCopyComesAfterACensusThatMissedItsJob`, and `aJobWithARetiredKeyStillGetsItsCopyAndIsCountedOnce` for the
ordinary use.

## Cost

A topic's census takes 8 or 16 s longer once a key is retired. A job with such a key counts as
[removed before it had a copy](retention-removes-kept-job.md) if it leaves its topic while its copier is held up for over 5 s.
The new readers were not timed. A consumer of an earlier release can still store a late copy.
