# What a receipt's proof consists of

## The problem
One file must prove a revoke and 4,000 outcomes with one public key, show nothing of other patients, and add
nothing to the time from seal to receipt. The options below were weighed on paper, and only the choices built.

## Three leaves, signed on demand
| option | flaw |
| --- | --- |
| Sign each full receipt | Nothing ties receipts together, so a rewritten past would not show |
| A leaf for each full receipt | Hashes the whole fleet for each revoke |
| **Leaves for the revoke, its seal and its registry version** | The verifier must derive the outcomes, so that rule is part of the format |

A checkpoint is signed only when a proof is asked for. The log and the Java verifier derive outcomes with the
same class; the tests' model and the Node verifier each derive them separately.

## The registry's digest
A flat hash of the fleet for each version is quadratic while a fleet starts: 40,000 versions of up to 40,000
members. A sum of member hashes is cheap but needs an argument of its own against collisions. With 256 buckets,
a change hashes one bucket and 8 KB, successive versions share the other buckets in memory, and the rule takes
three sentences to specify.

## "Adding anything fails"
Checking fields one by one misses whichever field is added next. So the verifier rebuilds the whole receipt from
the three leaves and compares the JSON trees. That leaves the places where two texts give the same bytes, each
of which has a forgery in the tests: spare bits in base64, half a surrogate pair (which Java encodes as `?`),
repeated keys, and further signatures on a note. C2SP tells readers to skip unknown signatures; we refuse them,
so a witness's cosignature would need a new format version.

The tests change, retype and drop every value of an example and add to every object and list, over 1,000 files,
and both verifiers refuse them all. 100,000 rounds of seeded byte mutation for each parser found nothing. That
fuzzing is not guided by coverage.

## Keys
A list of valid keys would have to reach every auditor at each rotation. An endorsement in the receipt needs
nothing from them. Endorsements carry no dates, since a thief would backdate the receipt; a stolen key has to be
named in the auditor's key file.

## The second verifier
It follows docs/receipt-format.md and RFC 9162's iterative algorithm, where the Java code walks spans, and it
shares no code with it. One author wrote both, so it shows that the page is sufficient and the format portable,
not that a stranger would read the page the same way.

## A fork that a witness reports as a conflict
Our witness answers another root at the same size with 422, as the current text of tlog-witness does. Version 1.0.0 says 409, which also means "your old size is wrong", so
the client retried ten times and then said "try again". The two can be told apart: if we sent the checkpoint's own size as the old size, and the 409 names no other size,
only the roots can differ. The specification gives that answer no body, so any body counts.
