# A copy of a survivor's log gives two patients one ticket

## Who found it

A tester, a model, who followed the manual of release 0.4.0 as an operator would.

## How it showed

Two disks of three were lost, and the third lacked the last grant. Its `data/raft` was copied to the others, as the manual
offered. The next grant got the lost grant's ticket, so the first patient's record was served after her new revoke.

## Cause

Grants are numbered in the order of the log. The start gate refuses a majority of empty disks, but took three copies of
one disk for three witnesses. The manual warned only of lost revokes.

## Fix

The log's directory names the node that wrote it, in `data/node`, and any other node refuses to start on it. The check
comes before the restart mark is read, so that a copied mark cannot reach the node's memory. The name is written only after
the check of the data's cluster, or a refused disk would go back to its owner with a wrong name. A damaged name counts as
none, since rot must not pass for a copy.

Two other designs were weighed and not built. RocksDB's own id of the database would find copies of older data too, but
would refuse for good every cluster that ever followed the old manual. Skipping grant numbers after a copy would keep
tickets apart, but the lost revokes would still come back.

Data that only 0.4.0 has opened has no name, and gets that of the first node that starts on it. To refuse it would stop
every upgrade.

## Test

`StartGateTest.aMajorityOfEmptyDisksIsRefusedAndSoIsACopyOfTheSurvivors`. It used to assert that the copy starts.

## Cost

Only `restore` is left after the loss of a majority, and that ends every ticket.
