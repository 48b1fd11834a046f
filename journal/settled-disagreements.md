# Settling ten places where the manual disagreed with itself

## The problem
A model that compared the manual of 0.6.0 with that of 0.5.1 found ten pairs of pages that said different things. It also listed the limits that had been
written in after a failing run. Another model read the code for each. Nothing was run, so every finding here is by reading.

The rule was that no pair may be settled by promising less. Where the code breaks a promise, the promise stays and the difference is a bug.

## The ten

| | The pages said | The code | How it was settled |
| --- | --- | --- | --- |
| 1 | No caller harms another, and a flood slows the others. | `Intake` gives each token and kind a queue, and a light caller passes the window. It still follows what is already in the log. | The API's section on overload says both, once. The promise stays. The slowdown is [a missed target](a-modest-caller.md). |
| 2 | No lease depends on wall clocks, and a doubt stops leases. | A lease is measured by boot clocks alone. Wall clocks decide when an end is overdue, and so can withhold a renewal. | The assumptions say that no lease is *measured* by them, and that withholding can only stop work. |
| 3 | A grant is revoked at its end, and may only be held. | `EndTime` holds it in a doubt, and the revoke waits. | An exception had just been added to the promise. It is gone again, since it excused [an open bug](bugs/closed-recovery-puts-ends-off.md). The page on safety says that the revoke can be late. |
| 4 | A bundle proves its whole case, and a shortened one passes. | Both verifiers now refuse a case without its first or last part. | The fix had settled it. The format's page lacked the rule, so a third verifier would not have had it. |
| 5 | The purger notices a restored database, and not every restore is noticed. | `DatabaseMark` [misses two kinds](noticing-a-restore.md#what-it-cannot-see). | The exclusion now covers only stores that their owners purge by other means. The two kinds are a bug, and the page on erasure keeps their remedy. |
| 6 | A container needs the machine's `/dev/shm`, and the chart does not mount it. | The mark needs only memory that outlives the process. A pod's `/dev/shm` belongs to the pod, and not to its container. | The page tells plain containers from pods, and says that a pod which is killed and replaced has lost its mark. Mounting the machine's would cost the level `restricted`. |
| 7 | `requester` is no person, and it is one. | It is the token's name, which `SignInEndpoints` makes `ISSUER:PERSON`. | The page on receipts says so, and adds the issuer to those whom a reader trusts. |
| 8 | Any token reads the status, and a confined one does not. | `Confinement` refuses `/v1/status` and `/v1/recovery`. | The table of operations and the roles' section now except confined tokens. The second had contradicted its own page. |
| 9 | Connectors refuse to start, and they start after 5 s. | `HoldsRequired` and Keycloak's `Holds` refuse only on the log's own answer. | The page on holds has the rule and names the known issue. The connectors' pages link to it, and keep what is their own. |
| 10 | A recovery's ends are revoked after `recover apply`, and only after `time confirm`. | `LoggedTime` holds every end after the gap's start until the confirmation. | The runbook was right, but had no step for the confirmation. It is now in step 7. |

For the sixth, a test of CRI-O's shows that a pod's containers share one `/dev/shm`. The chart has not run under a kubelet.

## The limits that followed a failing run
The fixes had already deleted the text of each limit that they ended.

| Limit | Today |
| --- | --- |
| Storms fail new grants | Ended. Leases that a storm costs new hosts are a known issue. |
| One clock's step raises a doubt | Ended among running nodes. It remains beside absent ones, if the leader did not see the step. |
| A renamed report is not compared with its bundle | Ended. |
| An export settles nothing for an absent patient | Narrowed, and the rest is a known issue. |
| A stop with the standby, 4 million doubted ends, cold first steps, and a wait for Kafka's controller | These remain, and are known issues. |
| A flood slows others, and queued calls get 429 | Narrowed. A token is refused for its own backlog. |
| A migration resets a store, apps and connections are rationed, and ZooKeeper gets no census | These remain. Each is a refusal or errs on the safe side. |
| Nine minutes' outage needs `time confirm`, a refused grant's copy can take effect, and a list lacks a gap's revokes | These remain, and fall short of what was promised first. |

## What the reading found open
None of these had an entry among the known issues when it was found, and none has been reproduced for this page.

- In any doubt about the time, a grant's revoke and purge wait for an operator, even on right clocks. The known issue named only a recovery.
- Without a key, a delayed copy of a grant that named a future epoch takes effect after the revoke that brings that epoch. The promise is that a delayed grant loses.
- The purger misses rows that are restored into existing tables, and some older images of a disk. The report then goes on saying `erased`.
- Queues are by token and kind, so a busy token's single revokes can get 429 while other tokens' grants pass. The promise is that revokes come first.
- A virtual machine whose clock leaves out a pause of over 5 s gives up its restart mark. Beside a lost member the log then needs an operator, which the manual's list of such cases does not allow.
- `fenceline consent` goes on if the log is silent for its first 5 s, as the servers do. The known issue names only those.
