# One proof for an incident

## The problem
A full receipt repeats all 4,000 components, so 50,000 of them are about 34 GB. They also say nothing about one another: an operator could hand over 49,999.

## Showing that nothing was left out
Inclusion proofs show that each revoke happened. Nothing in a Merkle tree shows that a list is whole.

| option | verdict |
| --- | --- |
| The exporting node signs the list | One stolen key forges it, which majority signatures are there to prevent |
| Number each case's revokes in their leaves | A gap shows, but a dropped tail does not. It needs a counter read and written for every revoke, and does nothing for a range of time |
| Every node gathers the case and cosigns the list | Strongest, but seconds of work on every node, and a second signing protocol |
| **Log a manifest: the selection, and a hash of the bundle's leaf indexes** | Chosen. It is one more leaf under the same checkpoint, so the majority and the witness cover it, and each export is on record |

Only the last was built. The node that exports can still log a short list, for good and under its token's name; the auditor's own file catches that.
The manifest covers roll calls too, or dropping one would hide its silent components.

## Size
Each seal, roll call and registry version is there once, versions as differences, and a list of exceptions only when it changes. One multi-proof replaces
the paths, so a run of neighbouring leaves costs a few hashes in all. Salts and random identifiers are then most of a bulk file's bundle.

| 50,000 revokes, 4,000 components | as JSON | in gzip |
| --- | --- | --- |
| a bulk file | 9.7 MB | 2.4 MB |
| single revokes, each with its own seal | 35.8 MB | 4.8 MB |
| the same, 40 others after each | 46.4 MB | 12.4 MB |

Plain JSON would have met 20 MB only for a bulk file, so the file is compressed. A binary format could save little: the scattered case is mostly hashes.

My first limit counted revokes alone. With scopes of 4,096 bytes, 200,000 of them are 800 MB of names, and one auditor's request would have ended a node. The gathering now
counts bytes as it reads.

JSON Lines was chosen over one JSON object so that the strict check (parse, write back, compare) holds one line's trees at a time, and `zcat | grep` finds a patient.

## The case
It is the last field of the revoke's leaf, so it is signed with the receipt. A setting or a side table could have been changed afterwards. A single revoke with a case is not
gathered with others: making the case part of a group's identity would have put work on the path of every revoke, for traffic that nearly always comes in batches.

## Absent components
| option | verdict |
| --- | --- |
| Keep the receipt pending | It would never complete, and nothing can be waited for: a program with no guard holds no lease |
| List it as a member with an outcome | Every outcome means "stopped", which is what is not known |
| **Declarations in the registry's leaf, and the absent derived from them** | Chosen. A verifier works them out itself, and old versions keep their own |

Names change with each pod, so a declaration can also ask for a number of one kind. Matches are counted as members come and go, and a receipt only reads the result.
