# Proofs that one key cannot forge

## The problem
Each log node had a signing key that made a proof by itself. The first idea, to have the verifier ask for more signatures, fails: receipts that
were exported must still verify, so a forger would write the old form. The number has to be in the endorsement, which the forger cannot change. A key that was
only ever endorsed with a quorum then has no weaker form to fall back to. Keys from 0.1.0 keep their power until auditors withdraw them, and `verify` says so.

The options were weighed on paper, and only the choices built.

## What the cluster's key endorses
| option | verdict |
| --- | --- |
| The set of members | Exact. But each change of members, and each step of a rolling rotation, needs a new note on every node, and a node with the old one may have no live majority |
| A threshold signature | One short signature, but a key ceremony at each change, and no outside tool reads it |
| **Each key, with its node and a quorum** | Built. Nothing has to be handed round, and old and new keys work together |

The price is that keys of different rotations add up, so a key stolen from n1 last year and one from n2 today make a proof unless the first is withdrawn. And a cluster that
grows keeps its old quorum until it rotates. The verifier takes the lowest quorum shown: a forger chooses what to show, and the highest would let one
joiner's key, made while a removed node still had its directory, stop all proofs.

## When to sign
Signing each seal would put a round trip and a signature check on the receipt's path. Signing on a timer makes a fresh receipt wait for the tick. So the node that
serves a proof asks its peers then, and each recomputes the root at that size from its own history. A cache of the last round was written and taken out: under traffic the size is never the same twice.

A peer vouches that an entry was committed, not that it is true. A leader that lies can still commit a false seal.

## Witnesses
The protocol has the log call its witnesses. Here the exporting command does: an auditor's machine is seldom reachable from the log nodes, and a witness that is down then
delays nothing else. A witness never goes back, so two exports can race, and the loser fetches again.

A restore gives the log a new origin, and a standard witness starts a new origin from nothing. An operator could drop a revoke that way and be cosigned. So ours keeps one history for all origins.

## Checked against others
Go's `sumdb/note` and `sumdb/tlog` read the endorsements, the checkpoint and the consistency proof, and a Go client is served by our witness. Our cosignature check accepts one that a public
witness made. No outside witness server has been run against our client.
