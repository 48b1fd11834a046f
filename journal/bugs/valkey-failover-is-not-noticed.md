# A Valkey failover was not taken for a restore

## Who found it

A tester, a model, on the programs of 0.6.0.

## How it showed

A lagging replica was promoted and the operator failed back, all between two sweeps. A purged value was on the primary
again, and the earlier statement stood.

## Cause

The mark was the server's `run_id`, which a change of role keeps.

## Fix

The mark also has `master_replid`, which each promotion changes.

## Test

`GuardedValkeyIT` demotes and promotes a server, and asks whether it was restored.

## Cost

The server also changes that id when its first replica attaches, and when it frees its backlog. Each of those resets the
store needlessly, and so does the first sweep after the upgrade. The sweep then states it again.
