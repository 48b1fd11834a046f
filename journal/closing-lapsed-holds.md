# Closing holds that lapse

## The problem

A reader of the stream stops at a `hold`, and resumes at an event that closes it. Three holds ended with no event: that of
a recovery which confirmed nothing, that of a recovery which a later gap overtook, and any that a gap lost.
[The first](bugs/recoverys-hold-is-never-closed.md) was shown on real programs. No new kind of event was to be added.

## A recovery that empties

| option | outcome |
| --- | --- |
| A confirmation of no grants when the recovery opens | On paper. It would close the hold for readers while every grant is still held, and say nothing of the end. |
| One when it empties, if no confirmation came before | Written first. It needed a look at every lift to set its flag. |
| **One whenever it empties** | Built. It is less code, and it also records when the recovery emptied, which [a grant's status](grant-status.md) had to count and often could not. |

The check runs after each request and each batch of ends, since only those can end an unconfirmed grant.

## Holds across a gap

| option | outcome |
| --- | --- |
| The ledger closes the earlier recovery's hold as it founds the next cluster | On paper. That is one more kind of state to carry, and it mends no history that exists. |
| The transmitter remembers open holds, and invents their lifts | On paper. It needs a new stored format, and a lift with no receipt. |
| **The gap says what it closes** | Built. The history already knows both numbers, so it needs no state and holds for old gaps too. |

A party must read `closes` and `closes_after` on a gap to gain from this. One that does not stays stopped, as before.

## `critical_subject_members` stays out

A tester suggested listing `scope` there, since a stock receiver may apply one scope's revoke to all of a patient's
sessions. Shared Signals 1.0 says that a receiver must discard an event with a critical member that it cannot process.
A stock receiver would then acknowledge the revoke and end nothing, while its cursor said that it had been told. Ending
too many sessions is the safe mistake, so nothing was changed. This rests on the specification's text, and no receiver was run.
