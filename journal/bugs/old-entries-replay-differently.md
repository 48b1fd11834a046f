# Entries of an older leader were applied in a new way

## Who found it

A developer, a model, who compared the formats with those of d8fc752b.

## How it showed

It was read, and not run on a cluster. An agent of 0.3.0 can leave with a member still listed. A new follower took that
for a recall and dropped the agent's next amendment, which its leader applied, so their histories would have forked.
Likewise d8fc752b counted withdrawals towards the limit of settings, and a replay of its entries did not. In the other
direction, d8fc752b would have read a recalled table's row as one that is served.

## Cause

The meaning of entries and rows had changed under the same version.

## Fix

Entries have version 5, rows 6, the history 5 and the agent link 5. The two new rules apply from version 5 on.

## Test

`MixedReleasesTest` has one for each rule, in versions 3 and 4. On real programs, a cluster of d8fc752b was upgraded node
by node, served the same receipts and tickets, and was restored from a backup of d8fc752b. That build refuses the new data
directory and the new backup by their format.
