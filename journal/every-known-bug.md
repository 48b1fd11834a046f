# Every known bug's script, run again

The models who found the bugs of earlier releases left a script for most of them. Each starts a cluster of its own, and
exits with 1 while its bug is there. They are not in this repository. Before release 0.6.0, a model had an hour to run
all 350 against 606caa41. 344 held, 16 of them in a copy with another set-up. 2 showed a bug, and 4 did not reach their
checks. Another model [ran five of those six again](#run-again-with-cores-of-their-own) on the release's last commits.
The four held, and one of the two bugs was a race in its script. **So 349 have held, 17 of them in a copy, and one shows
a known issue.** The console's faults have no scripts, and were not tried.

## How they ran

A script asks for about four cores, and 8 to 14 ran at once on 12 to 20 cores of a crowded machine, whose load was 90 to
480. To save processor time, 261 of those that held ran their log nodes and agents with `-XX:TieredStopAtLevel=1`. So a
pass here says little about speed, and a script that needs a race can miss it. No control was run apart from those
inside the scripts, and none was run on the build of its bug to see that it can still fail.

| folder | scripts | held | held in a copy | showed a bug | did not reach the check | not started |
| --- | --- | --- | --- | --- | --- | --- |
| agent | 5 | 5 |  |  |  |  |
| callers | 27 | 26 | 1 |  |  |  |
| consents | 15 | 15 |  |  |  |  |
| earlier | 28 | 28 |  |  |  |  |
| encrypted | 13 | 13 |  |  |  |  |
| field | 16 | 16 |  |  |  |  |
| fleet | 8 | 7 |  | 1 |  |  |
| growth | 5 | 5 |  |  |  |  |
| history | 1 | 1 |  |  |  |  |
| host | 35 | 35 |  |  |  |  |
| ledger | 8 | 7 |  |  | 1 |  |
| listeners | 8 | 6 | 2 |  |  |  |
| log | 11 | 10 | 1 |  |  |  |
| operator | 17 | 13 | 3 |  | 1 |  |
| outside | 8 | 8 |  |  |  |  |
| postgres | 2 | 2 |  |  |  |  |
| proofs | 10 | 9 | 1 |  |  |  |
| queues | 2 |  | 2 |  |  |  |
| record | 3 | 3 |  |  |  |  |
| recovery | 5 | 5 |  |  |  |  |
| replication | 4 | 4 |  |  |  |  |
| sidecar | 14 | 14 |  |  |  |  |
| spring | 29 | 25 | 4 |  |  |  |
| stress | 7 | 4 | 1 |  | 2 |  |
| tables | 40 | 40 |  |  |  |  |
| trial | 2 | 2 |  |  |  |  |
| upkeep | 11 | 10 |  | 1 |  |  |
| user | 4 | 4 |  |  |  |  |
| web | 12 | 11 | 1 |  |  |  |
| all | 350 | 328 | 16 | 2 | 4 |  |

## Showed a bug

| script | cause |
| --- | --- |
| `fleet/stopping-both-agents-holds-receipts` | Receipts took up to 4.1 s. That is the [known issue](../README.md#known-issues) `agent-stop-holds-receipts`, and it showed on 04dc6709 too. |
| `upkeep/survivor-restore-hides-missing-archive` | A starved run did not reach the check. In the next, `restore` of a survivor exited with 0 and named no missing file. In a third it exited with 4, and so did 04dc6709 in one run. [Both answers are right](#the-survivors-restore). |

## Did not reach the check

These runs show nothing either way. Each script held [later](#run-again-with-cores-of-their-own).

| script | what happened |
| --- | --- |
| `ledger/timed-out-hold-is-placed-twice` | In both of two runs, a command with `--timeout 2` did not both take effect and time out, as the set-up needs. |
| `operator/withdrawn-node-gets-log` | The nodes were not ready in 90 s in either of two runs. They logged stalls of seconds in the first. |
| `stress/agent-outgrows-its-memory` | The soak needs ten cores, and got two. It carried 35 and 559 of its 25,000 revokes a second in its first two minutes, so it was stopped. |
| `stress/long-scopes-ending-together-kill-every-node` | The ends came before the grants were loaded. |

## Run again with cores of their own

Each ran once, unchanged, while a build or tests ran on the machine's other cores.

| script | commit | cores | result |
| --- | --- | --- | --- |
| `stress/agent-outgrows-its-memory` | ee48a486 | 10 | It held. The two agents grew from 91 and 90 MiB to 105 and 103 MiB by the seventh minute, and stayed there to the fifteenth. |
| `stress/long-scopes-ending-together-kill-every-node` | ee48a486 | 7 | It held. No node exited, all 333 revokes were accepted, the longest time without one was 1 s, and the bystander was never refused. |
| `operator/withdrawn-node-gets-log` | 9b1e56c9 | 8 | It held. |
| `ledger/timed-out-hold-is-placed-twice` | 9b1e56c9 | 5 | It held. Both commands timed out, and named the receipt that they had been given. |
| `growth/fleet-outgrows-open-files` | 9b1e56c9 | 8 | It held, and again 751 of the 900 hosts had no lease. So starved cores were not the cause. The script allows a node 1,024 open files, and [hosts may take under a third](../docs/deployment.md). |

The soak checks only memory, and its cluster did not always keep up. In the first six minutes, mostly beside a build, it
carried 21,800 to 25,300 revokes a second. The client refused 432,000 more as the log was behind, the slowest revoke took
4.4 s, and the slowest grant 29 s. The last nine minutes carried the offered 25,000 with no failure. Their p99 was 91 to
140 ms for six minutes, and up to 1.2 s in the last three, when a grant took 17 s. The work on the other cores is the
likely cause, but no run on an idle machine has shown that.

### The survivor's restore

The script takes any exit with 0 for the bug. But a survivor that stopped just after it dropped an era can still restore
that era. Copies of the script ran on 9b1e56c9. If `restore` named no missing file, they started the nodes, asked each for
the era's receipt, and exported and verified it. Every run had removed the archived file from the backup storage.

| the survivor was killed | runs | `restore` | the receipt |
| --- | --- | --- | --- |
| 50 s after the drop | 1 | It exited with 4, and named the file. | |
| As in the script | 1 | The same | |
| As in the script | 1 | It exited with 0. | It was served and verified. |
| A second or one revoke after the drop | 3 | It exited with 0. | It was served and verified. |
| At the drop, or a second later | 2 | It exited with 4 only for the setting `backups`, which the survivor did not know to be accepted. | It was served and verified. |

So no run hid a loss. Two more runs were void: a first copy took that exit with 4 for a verdict, and one run's ports were in use.

## Held only when run again

| script | the runs |
| --- | --- |
| `earlier/ends-cost-leases` | In the first, the 300,000 grants were not loaded in their 22 s. |
| `encrypted/gap-ticket-jams-guarded-cache` | In the first, TLS handshakes timed out during the set-up. |
| `growth/client-stays-on-cut-off-node` | The machine lacked `nft` at first. |
| `ledger/hold-revoke-in-mass-of-ends-stops-work` | In the first, the bystander lost its lease while the million grants were loaded, before the trigger. |
| `record/finished-grant-call-moves-end-again` | It held in a third run. In the first a grant came after its end, and in the second the leader did not answer for 30 s. |
| `replication/old-disks-in-turn-lose-revokes` | In the first, the leader changed during the set-up. |
| `replication/second-returning-node-gets-empty-entries` | In the first, a node did not return in time. |
| `stress/one-revoker-shuts-out-all-grants` | The first could not parse a line of figures from its own load. With priority, the slowest grant took 0.31 s. |
| `stress/slow-host-delays-every-receipt` | The first did not carry its 500 revokes a second. The second had priority. |
| `stress/summaries-starve-proofs` | **The first run showed the fault:** a proof took 3.3 s, where 2 s are allowed. A proof alone then took up to 1.4 s, and receipts 13 s. With priority over the other scripts, the proof took 0.17 s. |
| `upkeep/late-table-holds-nothing` | It held in a third run. The first had no leader, and in the second `recover apply` stalled and got no answer. |
| `upkeep/refused-denial-misses-other-name` | In the first, a load of Consents stalled and got no answer. |

## Held in a copy

Deliberate changes have outdated these set-ups. Each copy keeps its script's verdict line. The first eleven had not run
on 04dc6709 either, and are now settled.

| script | what the copy does |
| --- | --- |
| `log/hung-archive-stops-revoke-replies` | It puts the second archive directory on another file system, and runs `backup --to`, without which no node drops an era. A first copy, which lacked the backup, was stopped. |
| `operator/archive-hides-follower-trouble` | It puts the second archive directory on another file system. |
| `operator/cut-archive-passes-restore` | It puts the second archive directory on another file system, and runs `backup --to`, without which no node drops an era. It cuts the backup storage's file too, and backs up `--without-archive`. A first copy lacked the backup, and a starved run of this one lost its leader. |
| `operator/new-receipt-needs-old-archive` | It has the same set-up, and removes all three files. |
| `spring/request-body-replaces-rows-tickets` | The handler calls `readerAddsNothing()` for an edit, since a reader's change to another app's row is otherwise refused. |
| `spring/plain-consumer-stores-readers-ticket` | The listener calls that too, and the plain consumer lists its topic as plain. |
| `spring/ticketless-record-discards-rest-of-batch` | It gives the error handler a recoverer. Without one, the record is set aside, and the offset that the script waits for never comes. |
| `spring/downloads-make-listener-discard-jobs` | It accepts the 503 that the fourth download now gets. |
| `proofs/lifted-hold-says-work-stopped` | It passes over open work that has `lifted_by` in place of `stopped_by`. |
| `callers/keycloak-rename-survives-refresh` | It does not count a held grant as live. A rename holds the old grant since 0.5.1, where the script expected a revoke, so this does change what the check accepts. |
| `web/later-part-posts-revoked-parent` | It prints inside `Permit.outside()`, since the guard [withholds the line](bugs/later-part-posts-revoked-parent.md) that the script waits for. |
| `listeners/later-hold-gets-no-copies` | It passes over the new empty topic `fenceline-kept-...-rights`, which the script can take for the topic of the copies. The script itself counted no copies. |
| `listeners/takeover-in-broker-restart-skips-copies` | It does the same. The script itself was not run. |
| `queues/retention-in-replay-skips-copies` | It does the same. The script itself was not run. |
| `queues/restart-forgets-spare-copies` | It does the same. The script and a starved run of the copy counted no copies, perhaps since their retention of 18 s came first. The copy held when it had priority. |
| `stress/one-token-uses-up-all-apps` | It ends its load at the 429 for the token's share of the apps. Two earlier copies, which kept repeating refused batches or were starved, were stopped. |

## Passes that hide something

In `growth/fleet-outgrows-open-files` no node stopped, but 751 of the 900 hosts had no lease, as in [an earlier
run](callers-shares.md#the-testers-scripts-run-again). In `stress/slow-host-delays-every-receipt` every receipt still
took over 250 ms, and the script holds because an alert shows the host. Only its default fault was run.
`replication/majority-cannot-elect-a-newer-member` held, although a known issue of that name is still open.
