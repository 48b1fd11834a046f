# A second reading of changed tests

Someone who wrote none of it read every change to tests, judges, models, workloads and the runner since ec2f0737, and then the riskiest product
changes. A script removed moves, imports, layout and renamed types, which left about 160 KB of changes to existing files. New tests were mostly not read.

## Finding the code from the README

With only the README and the folder names, the reader named a file for each stage of a revoke. `Intake`, `Ledger`, `Guard` and `Sealer` were right, and so was
every folder. Two guesses were near: `Feeder` and `RevokeEndpoints`. The README does not lead to `log/core/Leader`, which proposes both the revoke and its
seal, and "accepted" suggests `intake`, which only admits. [The code path](../docs/architecture.md#a-revoke-through-the-code) has both.

## Weaker, and made as strict again

| change | why it was weaker | now |
| --- | --- | --- |
| The simulator excused an early receipt after a table was rolled back (c2386fa6) | A seed had failed, and the judge changed instead of the product. The excuse had no time limit. | Fixed in the product (c16b3d96): the agent writes the table's position into each slot before it scans. The excuse is gone, and seeds 5000000 to 5003199 pass, the failed one among them. The cost of that write and that read was not measured. |
| The recorder began no call in its last 30 s | A stalled log holds the recorder up. Those calls used to end as "never accepted", and now had no verdict. | Any such call fails the run. |
| The judge allows format 1 in receipts from before an upgrade | The doctor planted its wrong format in such a receipt, so in a run with an upgrade it was missed. | It picks a later receipt. |

## Still weaker

The simulator excuses an early receipt when a busy guard's slot is rolled back and the guard is then frozen: 151 effects in those 3,200 seeds. The manual stated that
limit before, the deadline is still checked, and `OldSlotTest` shows that each condition of the excuse is needed. All 27 planted bugs are still caught.
The excuse is wider than the manual's limit: it takes a pause of any length, where the manual says the whole grace.

## As strict

- Every class and check script is still run, with the same time limit, and no workload or model changed. Drills no longer overlap, but more light classes run beside them.
- With the `X-Accel-Buffering` header not sent, the nginx test fails on both versions of Spring Boot: 16 MB arrive, against a limit of 8.
- The one proxy holds and drops what the three did. A hold now also holds closes and new connections.
- Python's tests plant revoked rows past `write`, which now refuses them, and assert the same.
- Two tests went with their mechanisms: the first lease out of turn, and the election's preference for warm nodes. One lost its message for a table format from before 0e5b84c.
  Three that expected an overloaded log to refuse a batch now expect it to wait, and still check the order and the bound.

## Faults in the product

All three were in how `SetClause` reads an update, and `UpdatesIT` showed each before its fix.

| statement | result |
| --- | --- |
| `ON CONFLICT ((doc ->> 'id')) DO UPDATE SET other = …, tickets = …` | The revoked document came back under the new ticket. |
| `WHERE id >= 0` | The key counted as given, so a revoked key came back. |
| `SET other = ?, tickets = tickets` | The new value outlived its grant. |

The reading of words still takes a key as given in `id = ANY (…)` or `id = 1 OR true`. Only the key's own value can come back that way.

Nothing was found in reads by ReadIndex, deferred tags, the feed's pacing, cache hits or the new interception points; these were read and not run. No stored format's version
changed. The two new fields of ledger rows fall under version 3, which no release has written.
