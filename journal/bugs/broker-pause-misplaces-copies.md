# A broker's pause sends copies to a topic that nobody finds

## Who found it

A model that tested the running system.

## How it showed

A consumer met its first held job while the broker was paused for 14 s. The next owner found none of the 20 copies.

## Cause

With no answer, the consumer made up a name for its partition, and remembered it. That was harmless in a commit, where
it only repeats jobs, but the name was later used for the copies' topic too.

## Fix

A made-up name now serves for one commit only. The copier asks for the topic's id itself, and a takeover that needs it
waits. A Spring listener also gets no job until the name that it shows PostgreSQL is the real one.

## Test

`SpareCopiesIT.jobsThatAreKeptWhileTheBrokerIsPausedAreFoundByTheNextOwner`. No test covers the name for PostgreSQL.

## Cost and what is left

While no broker answers, a commit can wait 6 s again after each 5 s. Copies that 0.5.0 has misplaced are still not
found.
