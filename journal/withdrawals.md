# A withdrawn token on a node that lags

## The problem
Each node checked tokens against its own copy of the withdrawals, and served whenever it believed that it knew a leader.
A node that has been paused believes that for a moment after it wakes. A token withdrawn 5 s earlier read a patient's receipt from
such a node in 9 of 12 trials. The same node would also have passed a grant or a revoke on to the leader, which never saw the token.

## Options, weighed on paper
| option | verdict |
| --- | --- |
| Have "in touch" read a clock | It shortens the window to the clock's limit, and closes it only if each withdrawal waits that long before it is confirmed. It fails on a guest whose clock leaves a pause out |
| The Raft library's read index | No write to disk, but it would be a second way round the start gate, and the ledger applies later than the library counts |
| A marker in the log before every request | Doubles the time to accept a revoke |
| **The leader checks the token of what it commits, and other replies wait for a shared marker** | Built |

A leader that commits a request has applied every withdrawal that was confirmed before the request was sent: its own, because it
confirms after applying, and its predecessors', because it serves only once it has applied them. A deposed leader commits nothing. So
revokes, grants, lookups and searches pay nothing. Reading a receipt by its id now costs a commit, and needs a majority.

The marker comes after the reply is ready, not before, so that one rule covers waits too. A revoke's own receipt skips it if the revoke
arrived within the last second, which keeps it off the path that is timed. The clock is trusted only for that: how long a
request that was sent *before* the withdrawal may still be answered.

## Ids that nobody issued
Issuing works offline, before any node runs, so the list is in the cluster's directory and not in the log. At first only the command compared an id with
that list. `PUT /v1/withdrawals` answered "withdrew" to a mistyped id, and the stolen token went on working. These options were weighed on paper:

| option | verdict |
| --- | --- |
| Answer 200 with `known: false` | A script that checks the status still believes it |
| Record each id at its first use, and refuse the rest | A token that leaked before its first use could not be withdrawn |
| Longer ids with a checksum | It tells old ids from mistyped ones, but 0.2.0's nodes refuse to withdraw an id of another length |
| **The last four hex digits are a hash of the rest and of the issuer** | Built. Any node knows an id that it has never seen, and another cluster's fails too |

One slip in 65,536 passes, and a token's id keeps 48 random bits. An id from 0.2.0 cannot be told from a mistyped one until the log has a record of it. So an
unknown id is barred and also answered with 404. It is the one refusal that has an effect: a false alarm costs less than a leaked token left working.

## A token's end in `token list`
The list said "valid" of every token that was not withdrawn. Putting the end in the directory's record is not enough, because a renewal keeps the id and happens
on a node: the list would call a working token expired, and nobody would withdraw it. So a renewal commits its new end before it answers. The ends have settings
of their own. Among the credential records, they would have made `status` warn of every short-lived token. A token without check digits is recorded when it is
used, since 0.2.0 kept no end anywhere. Certificates stay "valid" past their dates, because an expired host can still renew.
