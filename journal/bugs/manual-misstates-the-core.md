# Four claims of the manual were not true of the code

## Who found it

A reviewer, a model, from reading 04dc6709.

## The claims

| Claim | The code | What was done |
| --- | --- | --- |
| Two nodes feed each host at all times, and nothing extra is sent when one is late. | A backup sends only while a receipt is overdue (`Overdue`). | The manual says so. Feeding all the time [was given up](../answers-clock-the-feed.md) for its cost. |
| The position is the number of revokes. | Holds and lifts take positions, and restores skip them. | The glossary says so. |
| `Core` owns no clock. | `Reads` times its wait for rows by the system's clock, and the simulator runs no read. | The manual names the exception. Giving `Reads` the core's clock gains nothing until reads are simulated. |
| A node keeps the last 2 million revokes. | The ring of changed cells has that size too, and one revoke may change many. | The manual gives both limits. An agent beyond either gets the whole table. |

None of them was a promise about revoked data, and no code changed.
