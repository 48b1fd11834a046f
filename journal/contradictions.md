# Where the manual contradicted itself

## The problem
A model that listed the promises of release 0.3.0 found 17 places where two pages disagree. Where one page promises and
another excuses, the behaviour is a bug and the promise stays. Where only the words differ, they were corrected.

| | What | Settled as |
| --- | --- | --- |
| 1 | Wall clocks and receivers | The bug `frozen-receiver-stores-late`. |
| 2 | A job without a ticket | A bug of the Kafka connector. |
| 3 | "Revoked is always true" | Words for a made-up ticket, which will never be valid. The lagging lookup is part of `mass-of-ends-pauses-work`. |
| 4, 5, 17 | What "accepted" means, what a host must reach, and when the four seconds start | Words. |
| 6 | Harm between callers | One token's share was fixed. The rest is `bulk-revoke-refuses-grants`. |
| 7 | A single key | Left as it is. The page of promises itself names the cluster's key and those of 0.1.0, which need a theft. |
| 8 | Roles | Words. |
| 9 | What the gate lets through | Bugs of the guard, and words in the README. |
| 10 | The upgrade of an agent | Words in the operator's page, and the bug `agent-stop-holds-receipts`. |
| 11 | Open work and roll calls | The bugs `kill-is-guessed-from-the-time` and `catch-up-names-work-in-every-receipt`. |
| 12 | Exports | The bugs `large-revoked-record-breaks-download` and `csv-download-omits-in-silence`. |
| 13 | Restarts with a minority gone | Words in the README, and the bug `reboot-beside-a-loss-stops-the-log`. |
| 14 | A reader's ticket | Left as it is. A new row that holds only what the request sent is that app's data, so no row that it only changed is lost. |
| 15 | The JDK's HTTP client | Words. It is safe inside an effect, and the starter refuses it under a `RestClient`. |
| 16 | Credentials end | Left as it is. The promise links to the section with both exceptions, and removing them would lock out a cluster of 0.1.0 or block an election. |

## Release 0.5.0
The same was done again, and gave 20 contradictions and 11 promises that had become weaker. The page of promises now says
that a promise stands where a known issue breaks it. No promise was reworded.

| | Contradiction | Settled as |
| --- | --- | --- |
| 1 | Wall clocks and receivers | **Not settled.** A receiver has only its wall clock, and a step back must match the delay to within the window. No fix was tried. |
| 2 | Kills | `starved-crowd-is-killed`. For a paused process, [only a kill keeps the deadline](bugs/paused-worker-is-killed.md). |
| 3, 15 | "Revoked is always true", and a gap's data | `lost-ticket-can-count-as-revoked`. A made-up ticket is as above. |
| 4 | Accepted revokes | `restored-memory-skips-the-gate`, and words in the page on deployment. A recovery follows the loss of a majority, which the promise leaves out. |
| 5 | Restarts | `reboot-beside-a-loss-stops-the-log`. |
| 6 | Failover | None. The promise is for machines with processors to spare, and the other page is about starved ones. |
| 7 | A silent host | `lost-region-delays-receipts`. |
| 8 | Syncs | Words. One page has what was measured, and now links to the other, which has the rule. |
| 9 | An agent's upgrade | **Not settled.** A standby delays all receipts by about 0.2 s, which was [the price of delaying no job](large-host.md#the-upgrade). The page of promises allows that only beside long effects. |
| 10 | Jobs | `retention-removes-kept-job`. |
| 11 | Reasons | Left as it is. There are two reasons, and each case that calls for a later try has the same one, with a flag or a message for its cause. |
| 12 | Copies | `spare-copy-lands-after-receipt`, `library-cache-serves-revoked`, `unix-socket-is-read-after-receipt` and `receipt-omits-plain-topics`. |
| 13 | Exports | `large-revoked-record-breaks-download` and `proxy-delivers-after-receipt`. |
| 14 | Dumps and doubts | `dump-of-one-table-is-empty` and `doubt-is-not-held-before-upgrade`. |
| 16 | A lost majority | Words in the changelog. |
| 17 | Keys and credentials | `cluster-key-forges-proofs`. Credentials are as above. |
| 18 | Open work and roll calls | **Not settled.** Nobody has gone through the exceptions again. |
| 19 | A reader's ticket | As above. |
| 20 | Harm between callers | `heavy-load-costs-leases`. |

Of the weaker promises, the pipes, paused virtual machines, former keys, starved components and restarts are among the
known issues again, and the mass of end dates is no longer excluded from the promises. **The others are not settled:**
frozen receivers, slow clocks, repeated sends, withheld log lines, child processes, refused exports, slow disks, the only
copy of an old receipt, a recovery's gap and the speed of a wide fleet.

## Ends that are only held
The page of promises had gained an exception: while the time is in doubt or a recovery is closed, a grant is only held at
its end. It was taken out, and the promise stands that a grant is revoked at its end date. Two known issues break it.

**A rebooted leader with a member away** ([`absent-member-puts-ends-off`](bugs/absent-member-puts-ends-off.md)). Take a
grant with 30 days left, and a log whose third node is cut off. In one run, the other nodes and the hosts are off for 40
days. In the other, they reboot at once, all clocks step 40 days ahead, and only the third node sees the step. Until it
answers, the leader has the same disk, clocks and messages in both. A revoke at the end date is due in the first, and
destroys valid data in the second. No rule does both, so the log holds, which stops the work and can be undone. The
exception was wider than this proof, which says nothing of a log in which a member that stayed up does answer.

**A closed recovery** ([`closed-recovery-puts-ends-off`](bugs/closed-recovery-puts-ends-off.md)). There is no such proof.
The loss that the wait avoids comes from how revokes are counted, and another design could avoid both.

A jump that the log has seen needs no exception of its own. The clocks were then wrong together, before it or after it,
and the page already says what that does to end dates.
