# A later effect omitted the ticket of an earlier one's value

## Who found it
A model, by reading, as it fixed [a write after an effect](write-outlives-earlier-effect.md).

## How it showed
Text from `guard.call` was saved or written inside a later `guard.run`, and had only the later one's tickets. So it outlived its receipt.

## Cause
An effect was trusted to name the tickets of its data, also where the starter knew that the work held a value of other tickets.

## Fix
A work remembers the tickets of each value that the application's `guard.call` returns. A later effect *doubts* those that it does not name.

- Its writes, commits and sinks need them, as do those of its tasks.
- A row or a record that it makes must state its tickets. To add them would have Bob's row purged with Ann in a loop.
- If such a ticket is revoked, the effect fails with an `IllegalStateException` that names the remedy. A loop that caught `Refused` would take Bob's job for revoked, and drop it.

Two designs were dropped on paper. To refuse the later effect, or each of its writes, would stop a request that fetches from two services in turn, since a
fetch writes to a socket too. To forget a value once a later effect has named its tickets would let the third effect leak it.

An effect is still trusted for what no call shows: data that leaves a `guard.run` through a captured variable, and a plain write of a row that was read before the effect.
The second is the manual's own loop, which reads many rows and then writes each under its tickets.

## Test
`WardIT.aLaterEffectWritesNoRevokedValueOfAnEarlierOne` has a real revoke. `ProgramsIT` has a second effect's ticket, and two known programs.

## Cost
A loop of `guard.call` over patients needs a `Work.begin` for each. Without that, its later rows must state their tickets, and its writes need all the earlier ones.
That breaks a correct program of 0.6.0 with no revoke at all, as a reviewer, a model, pointed out: `guard.call(ticket, permit -> notes.save(note))` is refused from the second
patient on. It makes the same calls as the program that leaks, so no rule can pass one and stop the other. For the same reason, `WardIT`'s test that Ann's revoke stops no
other patient's effect now fetches her text with `guard.run`.
Each effect under Spring that returns a value has its code's package matched once.
