# What a restore may bring back

## The problem
A backup is older than the disaster. Some grants that it shows as granted have been revoked since, and
nothing in it says which.

## Options, weighed on paper
| option | flaw |
| --- | --- |
| Carry on under the same cluster id | Tickets revoked since the backup work again, and grant numbers are given out twice |
| New cluster id, grants kept | Old tickets die, but a lookup hands out a new ticket for a grant that the patient has revoked |
| Merge the newest epochs from agents' tables | Needs an agent that had seen the last accepted revoke, which nobody can confirm |
| **New cluster id, and every grant ended** | The operator must grant again from the system that records consent |

The last is the only one that cannot let revoked data be read. Epochs jump by 10 million, so a grant request
delayed from before the disaster loses, and receipt ids jump by 10^12 or more, so that no id means two things. What
the backup is worth is the receipts and their Merkle log, which carry on unbroken up to the backup.

The backup seeds each node outside Raft, so a node without it would silently diverge. The founding entry
names the backup, and a node that holds anything else stops.

## A backup is not a snapshot
A backup began as a Raft snapshot in a directory that stays. A snapshot copies the rows, the cells and the
history one after another while entries go on being applied, and replaying the log evens them out. No log
follows a backup. Every test took its backup on an idle node, and passed.

The first one taken under load (`RestoreIT`) restored to a history that was ahead of its ledger. The history
skips events whose numbers it already holds, so it dropped the new cluster's first events without a word, and
the first revoke after the restore never got a receipt. Cells that were ahead would also have refused fresh
tickets.

Trimming the history back at restore was rejected: its store may hold records beyond its head, which is
harmless only while the same events are replayed. So a backup now takes all three parts as of one entry.

## A receipt that was pending
A receipt that was pending in a backup had completed in the lost cluster, and may have been exported. The restored cluster sealed it again,
with every lease expired, so two different receipts with one id both verified.

| option, weighed on paper | flaw |
| --- | --- |
| Wait for a moment with nothing pending | With one dead host and a revoke a second there is none |
| Hold revokes until then | Delays acceptance by up to 4 s for each backup |
| Leave such receipts pending for ever | A revoke that was honoured has no proof |
| **Copy the state now, and add the seals of its pending revokes as they come** | The seals' leaves lie elsewhere in the tree than they did, in a history that forks there anyway |

A seal that also covers later revokes is cut short, which changes no outcome. Backups from 0.1.0 have no such seals, so their pending receipts
are marked as restored. The history derives the mark from the revoke's era, and so no log entry has to carry it.

## The archive
A backup that contained the archive would put it back on the disk that it was moved off, so it lists the files and checks them. Copies of a file need not be
the same bytes, which rules out plain checksums in the list. A missing file does not stop a restore, since the whole fleet is waiting for that.

## Withdrawals
Withdrawals are replicated state, so at first a token or credential that was withdrawn after the backup worked
again, and the manual told the operator to withdraw it once more. That relied on a list kept outside the cluster.

| option, weighed on paper | flaw |
| --- | --- |
| The backup records a fingerprint of the keys, and `restore` refuses a node that still has them | Restore once under new keys, withdraw a token, and restore the same backup again: the keys differ from the backup's, and the token is back |
| The operator runs `init` for a new cluster | The same, and auditors need a second public key |
| **`restore` makes the new keys itself** | It runs in the cluster's directory, and holds a copy of the backup for each node there |

The receipt key stays, since it lets nobody in. A fingerprint is still used, the other way round: restored data
names the keys that were made for it, so that copying `data` without `keys` stops the node.

## The gap in the ids
A fixed jump gave two restores of one backup the same receipt ids, so a caller that held an id from the first
would have been told about another revoke. The jump now adds up to 10^14, taken from the random cluster id. Two
restores with 10^8 revokes each overlap with a chance of 2 in a million, and ids stay exact in a JSON double for at
least 89 restores in a row. `/v1/completion` called the skipped ids complete, since none of them is open. It now
reads both ends of the range, and requires one cluster.
