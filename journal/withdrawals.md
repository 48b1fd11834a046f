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
Issuing works offline, before any node runs, so the record is in the cluster's directory and not in the log. A check digit in
the id would have let any node spot a slip, but gives no list.
