# One place says what has become of a grant

## The problem

A tester, a model, read a patient's page in Chromium after holds, bars and recoveries, and found six kinds of wrong
answer. Whether an app could read now was always right. The reason and the time were not.
[The bug's page](bugs/console-misdates-lost-access.md) lists them.

Two releases had mended such sentences one at a time ([first](bugs/console-misstates-recoveries-and-holds.md),
[second](bugs/console-dates-repeated-revoke.md)). The console worked them out in JavaScript from four requests, and
`fenceline grants` had a smaller copy in Java, so the two disagreed. Neither had the facts: a listing names only one of a
grant's holds, and said nothing of when an ended grant was given.

## The options

| Option | Verdict |
| --- | --- |
| Mend both copies | They would still lack the facts, and the console would go on fetching every hold of every app of the patient at each refresh. |
| Store in each grant's row since when it is stopped | A hold or a revoke of a whole app writes no row, which is why it is fast. |
| Log each grant in the history, with a position | It would make every answer exact. But it is a new format, and it makes each grant cost what a revoke does. |
| Work it out on the node, when asked | Chosen. It changes nothing that is stored. |

## How it works

`GrantPast` rests on one rule of the ledger: a grant cannot be given while a hold covers it. So holds that overlap,
back from the revoke or from now, all fell within the grant's one life, and no time of granting is needed. The time shown
is the earliest `last_stale` in that chain. It is not always the first hold's: a hold of a whole app may wait for another
patient's frozen work while a later, narrower one completes.

`GrantStatuses` makes the sentences. The console and the command only lay them out. A token without `audit` still gets
the bare state, from `GrantStatus.State.of`, which the node uses too.

A listing now also says whether a recovery holds the grant, and when an ended grant was last given. Both are only read.

## What cannot be known, and is said so

- A confirmation does not name its grants. The node knows that a carried grant was unconfirmed before the first
  confirmation, and when `recover finish` ended it. It knows that a live one was confirmed if no confirmation came later,
  and that all were once the counts add up. It counts only the first 1,000 receipts of each of the recovery's two cases.
  Otherwise it says "if the recovery still held it then". Recording the position at which a recovery emptied would settle
  large recoveries too, but changes the ledger's state. [That was done later](closing-lapsed-holds.md).
- Only the last time of granting is kept, and tidying drops it. A lifted hold of a whole app that came before an earlier
  life is then listed with a mark, and not left out.
- Whether a lifted hold of a whole app came before a grant is decided by comparing two of the leader's times. If the
  clocks were set back between the grant and the hold by more than the time between them, that hold is missing from a
  search for the patient alone. A search for the patient and the app lists it. The grant's own state and time do not
  depend on this.

## Wrong guesses

- The first draft rounded the time up to a second. The screenshot then showed a hold that had stopped access at :26
  before a revoke at :25. Times now have milliseconds.
- The model assumed that any ended grant with no hold can be given again. A recovery goes on holding an unconfirmed grant
  that ended with its app.
- Changing `until` in `/v1/restores` to the recovery's own end looked like the simplest fix. The FHIR connector bars
  permits up to that time, so the field stays, and `recovery` was added beside it.

## What it costs

A question about a held or revoked grant makes one more pass over the index, from 30 days before the grant was given. If
that leads into an archive that is away, the answer fails, and the command prints just the states. A page of a search
that has holds makes one more read of the ledger. Neither was timed.
