# The status does not say that a host has kept its table

## Who found it

An independent tester, a model.

## How it showed

After a restore, such a host was shown only as having no lease.

## Cause

Its agent hangs up as soon as a node names its cluster, and trouble was sent only with renewals.

## Fix

The agent's first message names its table's cluster. The node passes that to the leader, which shows it as the host's
trouble. A table that the backup did not know is in no registry, so the leader keeps such hosts apart, by name. It lists
one until it joins, or has been silent for a minute.

## Test

Three tests in `HostTroubleTest`, which failed before the fix.
