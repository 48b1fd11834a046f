# The bugs, by cause

This folder has 1,104 entries, each on one bug or on a few that were found together. This page sorts them into 26 kinds of
mistake, and says what each kind taught. [The index](INDEX.md) lists every entry under its kind.

**The labels are a model's.** It read each entry's title and the first lines of its cause, and gave it one kind. Nobody
has checked them, and many bugs would fit two kinds, so the counts are rough.

An entry is *open* if all or part of it is among the [known issues](../../README.md#known-issues), as 65
are. Another 11 are *limits* that the manual states. The others are closed. Entries are seldom updated, so where one
calls itself open or fixed, the index is the later word. These known issues have no entry of their own:
`tests-fail-now-and-then`.

The folder `scripts` has the testers' own scripts, as they wrote them. Run one from a built checkout's root, with `PORT` set.
It exits with 1 while its bug is there, and `CONTROL=1` leaves the trigger out.

| Kind of mistake | Entries | Open |
| --- | --- | --- |
| [Something old or repeated acted as new](#something-old-or-repeated-acted-as-new) | 84 | 2 |
| [Tickets did not follow the data](#tickets-did-not-follow-the-data) | 81 | 1 |
| [An outside system behaved otherwise than assumed](#an-outside-system-behaved-otherwise-than-assumed) | 66 | 2 |
| [A resource had no limit, or no shares](#a-resource-had-no-limit-or-no-shares) | 63 | 10 |
| [Two steps were taken for one](#two-steps-were-taken-for-one) | 59 | 1 |
| [An answer said more, or less, than was known](#an-answer-said-more-or-less-than-was-known) | 63 | 3 |
| [A job counted as done, or as failed, too soon](#a-job-counted-as-done-or-as-failed-too-soon) | 45 | 1 |
| [A wait had no limit, or watched the wrong thing](#a-wait-had-no-limit-or-watched-the-wrong-thing) | 57 | 1 |
| [What was remembered had gone stale, or was forgotten](#what-was-remembered-had-gone-stale-or-was-forgotten) | 46 | 1 |
| [Not known was taken for none](#not-known-was-taken-for-none) | 52 | 2 |
| [There was a way round the check](#there-was-a-way-round-the-check) | 42 | 1 |
| [A fix or a rule reached too far](#a-fix-or-a-rule-reached-too-far) | 50 | 2 |
| [A name was taken for the thing](#a-name-was-taken-for-the-thing) | 39 | 0 |
| [Bytes outlived their permit](#bytes-outlived-their-permit) | 35 | 6 |
| [A restore or a recovery left a gap that other code ignored](#a-restore-or-a-recovery-left-a-gap-that-other-code-ignored) | 43 | 8 |
| [A clock was trusted](#a-clock-was-trusted) | 49 | 2 |
| [A failure passed for success](#a-failure-passed-for-success) | 34 | 0 |
| [A rule was in one place, and not in its sibling](#a-rule-was-in-one-place-and-not-in-its-sibling) | 36 | 0 |
| [Text was read wrongly](#text-was-read-wrongly) | 32 | 0 |
| [The design has a price](#the-design-has-a-price) | 26 | 17 |
| [Stored bytes were trusted](#stored-bytes-were-trusted) | 22 | 0 |
| [A doubt led to a step that cannot be undone](#a-doubt-led-to-a-step-that-cannot-be-undone) | 19 | 1 |
| [The test was wrong](#the-test-was-wrong) | 16 | 1 |
| [Someone was trusted too far](#someone-was-trusted-too-far) | 14 | 0 |
| [One patient's refusal damaged what others shared](#one-patients-refusal-damaged-what-others-shared) | 13 | 0 |
| [An earlier release was forgotten](#an-earlier-release-was-forgotten) | 18 | 3 |

## What the code believed

### Not known was taken for none

A silence, an empty list or a missing page passed for proof that nothing was there. Give "not known" a value of its own,
and act only on positive proof. A census took several fixes to learn that, since each fix listed one more thing that is
not a single pool.

- [A census in `@PostConstruct` counts nothing](early-census-counts-nothing.md)
- [A census took a router for a pool](census-takes-router-for-pool.md)
- [A broker that was cut off from its controller hid spare copies](cut-off-broker-hides-spare-copies.md)
- [All 52](INDEX.md#not-known-was-taken-for-none)

### What was remembered had gone stale, or was forgotten

A cache, an assignment or a copy was trusted after its source had moved on, or a fact lived only in memory through a
restart or a hand-over. Ask the owner of a fact at the moment that it decides something. If a later process needs it,
store it.

- [A listener that was cut off from its broker overwrote newer rows](cut-off-listener-overwrites-newer-rows.md)
- [A Keycloak node that was cut off acted on a user's former patient](split-keycloak-acts-on-old-patient.md)
- [A receipt left out open work that its host had reported](receipt-forgets-reported-open-work.md)
- [All 46](INDEX.md#what-was-remembered-had-gone-stale-or-was-forgotten)

### A name was taken for the thing

One thing had two names, or a name, a number or an offset had passed to something else. Tie each record to an identity
that is never used again, and resolve other names in one place.

- [A running consumer skipped the first jobs of a topic that was made again](remade-topic-skips-jobs.md)
- [A survivor's old log undoes a restore](survivors-old-log-undoes-restore.md)
- [A shared cache gave Ann's letter to a request for Bob's](valkey-cache-mixes-up-keys.md)
- [All 39](INDEX.md#a-name-was-taken-for-the-thing)

### An outside system behaved otherwise than assumed

PostgreSQL, its driver, Hibernate, Kafka, Keycloak, the JDK or the kernel had a rule or a setting that nobody had read.
Read that system's source, and test on the real one with its unusual settings. A mock repeats the author's belief.

- [A rewritten batch stores one row](rewritten-batch-loses-rows.md)
- [A repeated `finish` confirmed an export that the disk had lost](second-finish-confirms-lost-export.md)
- [The export server answered nothing beside the AWS SDK](export-breaks-beside-aws-sdk.md)
- [All 66](INDEX.md#an-outside-system-behaved-otherwise-than-assumed)

### A clock was trusted

A wall clock decided an end or an order, or a step of the clocks was inferred from too little. Each rule for recognising
a step needed another for its exception. That ended only when the log's time came to
[advance by what was measured](../measured-time.md), and a doubt became a hold.

- [One fast clock revoked the grants of held withdrawals](one-fast-clock-revokes-held-grants.md)
- [Restarts after a jump of the clocks revoked grants early](restarts-after-clock-jump-revoke-early.md)
- [An uneven step of the clocks was added again every 5 s](uneven-clock-step-grows-without-end.md)
- [All 49](INDEX.md#a-clock-was-trusted)

### Stored bytes were trusted

Damage was copied, a checksum was made too late, or the only copy was taken for one of several. Make a checksum where
the data is born, and check it before each copy. Count copies that have been read, and not files that exist.

- [The second node to catch up was sent empty entries](second-returning-node-gets-empty-entries.md)
- [One changed bit spreads to the other nodes](one-bad-byte-stops-the-log.md)
- [A change of backup storage kept a rotten copy](backup-keeps-rotten-copy.md)
- [All 22](INDEX.md#stored-bytes-were-trusted)

### Text was read wrongly

A locale, an encoding, a padded or damaged cell, or a pattern in place of a parser changed what some input meant. Decode
strictly, use no locale, and refuse what is ambiguous. Ask the server what SQL does rather than read its text.

- [A change of locale sets sound data aside](locale-change-discards-log.md)
- [A comment or a quote hid a call that no rollback undoes](comment-hides-lasting-call.md)
- [A null part widened a revoke in Java](java-null-part-widens-revoke.md)
- [All 32](INDEX.md#text-was-read-wrongly)

### Someone was trusted too far

One key, node or role could do what should have needed several, or could see more than its job needed. For each secret
and role, write down what its thief can do, and test that list.

- [The cluster's key alone could forge a proof](cluster-key-forges-proofs.md)
- [One node could leave a revoke out of a bundle](one-node-can-shorten-a-bundle.md)
- [A token for audits got working tickets](audit-token-gets-tickets.md)
- [All 14](INDEX.md#someone-was-trusted-too-far)

## Order and time

### Something old or repeated acted as new

A late request, a second run or an old decision undid a newer one, or took effect twice. A request must
[name the state that it may change](../late-revokes.md), and the log must check that as it applies it. A key that
belongs to one token, or that expires, does not make a whole file safe to repeat.

- [A late copy of a grant call undoes a later call](finished-grant-call-moves-end-again.md)
- [A late copy of a grant closed a newer hold](late-grant-closes-newer-hold.md)
- [A bulk revoke that was run again ended newer consents](finished-file-revokes-again.md)
- [All 84](INDEX.md#something-old-or-repeated-acted-as-new)

### Two steps were taken for one

Another thread, another request or a crash came between a check and its act, or between two stores that do not commit
together. Put the condition into the write itself. Where two stores are involved, first record the intent in one, and
let any survivor finish it, as [HAPI's outbox](../hapi-outbox.md) does.

- [`revoke --evidence` ended grants that were given while it ran](evidence-ends-new-grants.md)
- [A Consent that HAPI had committed got no grant](stored-consent-lacks-grant.md)
- [A killed command left an empty configuration file](interrupted-command-empties-config.md)
- [All 59](INDEX.md#two-steps-were-taken-for-one)

### A job counted as done, or as failed, too soon

An offset passed a job whose task or send had yet to finish, or a passing refusal was taken for the job's own failure.
Let [one piece of code](../jobs-and-refusals.md) decide a job's fate, from its own tickets and not from the exception.
Commit an offset only behind everything that the job has set off.

- [A job was lost if its task was refused after its partition had left](moved-partition-loses-refused-task.md)
- [A full guard discarded valid jobs](big-batches-discard-valid-jobs.md)
- [Retention removes a job that waits for a lift](retention-removes-kept-job.md)
- [All 45](INDEX.md#a-job-counted-as-done-or-as-failed-too-soon)

### A doubt led to a step that cannot be undone

With only "live" and "revoked" to choose from, a connector either destroyed valid data or left withdrawn access open.
Add a state that is safe both ways. [Holds](../doubts-become-holds.md) ended most of these at once.

- [A wrong LDAP filter revoked grants for good](keycloak-wrong-filter-revokes.md)
- [A part of an export revoked at once](part-of-export-passes-for-whole.md)
- [A withdrawal that cannot be ordered against a grant leaves it live](unordered-withdrawal-leaves-access.md)
- [All 19](INDEX.md#a-doubt-led-to-a-step-that-cannot-be-undone)

### A restore or a recovery left a gap that other code ignored

Code that was right for an unbroken history read "no receipt" as "never revoked", or met a second gap. Every feature
needs a test after a restore, after a recovery and after both. Make the gap a fact that the API states.

- [Consents gave a breached app its grants back after a restore](restore-brings-grants-back.md)
- [A recovery after a restore revoked valid grants](recovery-after-restore-revokes-valid-grants.md)
- [A corrected export held nothing for a break in the first of two gaps](second-confirm-misses-first-gap.md)
- [All 43](INDEX.md#a-restore-or-a-recovery-left-a-gap-that-other-code-ignored)

### An earlier release was forgotten

A meaning changed under the same version, or old programs and data met a new rule. Test an upgrade with the earlier
release's own programs. An imitation of them has only what the author remembers.

- [The new `protect.sql` took running 0.4.0 components off their tables](upgrade-takes-old-components-off-tables.md)
- [Entries of an older leader were applied in a new way](old-entries-replay-differently.md)
- [A revoke file from 0.4.0 acted again after the upgrade](upgrade-repeats-bulk-revoke.md)
- [All 18](INDEX.md#an-earlier-release-was-forgotten)

## The guard's reach

### There was a way round the check

A list of hooks, statements or caches lacked a case, and revoked data went by it. A list of what to stop is never whole.
Refuse by default at the lowest layer, as [the write gate](../write-gate.md) and
[declared tables](../declared-tables.md) do.

- [A mapped file takes writes at any time](mapped-write-passes.md)
- [MyBatis's cache served revoked rows](mybatis-cache-serves-revoked.md)
- [A copy in a table without tickets outlives the revoke](plain-table-copy.md)
- [All 42](INDEX.md#there-was-a-way-round-the-check)

### Bytes outlived their permit

A buffer, a socket, a child process or a remote server finished a write after the check that had allowed it. A permit
must last until the bytes can no longer arrive, or else the receiver must hold the deadline.

- [The JDK's `HttpServer` sent a chunk after its receipt](http-server-sends-after-receipt.md)
- [On a plain connection, a commit lands after the receipt](plain-commit-lands-late.md)
- [Confirmed bytes were dropped from a closed socket](socket-bytes-dropped-at-exit.md)
- [All 35](INDEX.md#bytes-outlived-their-permit)

### Tickets did not follow the data

Data crossed a thread, a cache, an entity or an exception, and lost its tickets or gained another patient's. Too few
tickets leak, and too many purge valid rows, so no guess is safe. Infer only from [exact sources](../exact-sources.md),
in [exactly one work](../one-work.md), and otherwise make the code say.

- [A value that was taken from a future had no tickets](joined-future-loses-tickets.md)
- [One patient's revoke deleted the rows of 49 others](bulk-update-ties-rows-to-one-patient.md)
- [A dead letter quoted another patient](dead-letter-quotes-another-patient.md)
- [All 81](INDEX.md#tickets-did-not-follow-the-data)

### One patient's refusal damaged what others shared

A stream, an archive or a file had taken in part of a write when that was refused, or mixed several writers' bytes.
Refuse at the top of a shared output, before its state moves, and
[know whose bytes each buffer holds](../shared-buffers.md).

- [One revoke garbled a shared cipher or object stream](revoke-garbles-shared-cipher.md)
- [One writer's revoke emptied a shared zip file system](revoke-empties-shared-zip.md)
- [A revoked job took another's line with it](shared-writer-drops-valid-record.md)
- [All 13](INDEX.md#one-patients-refusal-damaged-what-others-shared)

## Failures and load

### A failure passed for success

An exception was swallowed, or a cut-off result looked whole. Report success only from the step that makes it true, and
make a partial result unusable.

- [Jobs succeeded on a closed channel](closed-channel-confirms-lost-writes.md)
- [A crashed service's download looked whole](crashed-service-download-looks-whole.md)
- [A commit that returned had rolled back](commit-of-large-read-rolls-back.md)
- [All 34](INDEX.md#a-failure-passed-for-success)

### A wait had no limit, or watched the wrong thing

A thread waited for a hung disk, a lock or itself, a limit was too short for honest work, or a stuck node still looked
healthy. Limit each wait, judge by progress and not by the total time, and keep slow work off the thread that renews
leases.

- [A hung archive mount holds up revokes, and is not reported](hung-archive-stops-revoke-replies.md)
- [One lost DNS packet costs a host its lease](lost-dns-answer-costs-lease.md)
- [A leader that is blocked in a read keeps the lead](stalled-disk-keeps-the-lead.md)
- [All 57](INDEX.md#a-wait-had-no-limit-or-watched-the-wrong-thing)

### A resource had no limit, or no shares

Memory, files, threads or a table grew with the load, or one caller could take all of it. Limit bytes as well as counts,
and the sum as well as each part. Give [each caller a share](../callers-shares.md).

- [Long scopes that ended together stopped every node](long-scopes-ending-together-kill-every-node.md)
- [Loads within the stated limits ended the sidecar](load-within-limits-ends-sidecar.md)
- [One busy revoker shut out everyone's grants](one-revoker-shuts-out-all-grants.md)
- [All 63](INDEX.md#a-resource-had-no-limit-or-no-shares)

### An answer said more, or less, than was known

A receipt, the console, the status or the manual worded a fact too strongly, or left one out. Work each verdict out
[once, on the node](../grant-status.md), and let the words [claim only what was checked](../claims-of-receipts.md).

- [A receipt said that nobody exported data while an observing component did](observing-receipt-says-stopped.md)
- [A lifted hold's receipt said that work had stopped](lifted-hold-says-work-stopped.md)
- [The console called a running case complete](running-case-looks-complete.md)
- [All 63](INDEX.md#an-answer-said-more-or-less-than-was-known)

## How the work was done

### A rule was in one place, and not in its sibling

Two paths had their own copies of a rule, or a fix reached only one of them. Write each rule once. After a fix, look for
every other caller that has the same need.

- [A revoke under an older hold split the nodes' ledgers](revoke-under-older-hold-splits-ledgers.md)
- [`recover confirm` freed a grant that its export denied](confirm-frees-denied-grant.md)
- [`RandomAccessFile.writeBytes` ignored an abort](write-bytes-ignores-abort.md)
- [All 36](INDEX.md#a-rule-was-in-one-place-and-not-in-its-sibling)

### A fix or a rule reached too far

A change that closed one case refused valid work, or broke another case. Test each fix from the other side too, with the
valid work that is nearest to the bug. Have someone else attack it.

- [A hold on one app made HAPI drop a patient's No to the others](hapi-opt-out-fails-for-held-app.md)
- [A repeated query read another tenant's table](repeated-read-answers-from-other-tenant.md)
- [A service with a routing data source no longer started](valid-wiring-no-longer-starts.md)
- [All 50](INDEX.md#a-fix-or-a-rule-reached-too-far)

### The test was wrong

A test rested on speed, on a free port or on a chance order, or could not see what it claimed to. Wait for states, and
show that a test fails without its fix. Find the cause of each chance failure, since
[some were the product's](../three-failures-in-ci.md).

- [A test's server gets a port that an earlier case has declared](declared-port-is-reused-in-test.md)
- [Tests took a slow sender for a full reader](slow-reader-is-not-yet-full.md)
- [Tests that skipped in silence, or could not see a dead worker](tests-skip-in-silence.md)
- [All 16](INDEX.md#the-test-was-wrong)

### The design has a price

No rule inside the system can tell the bad case from a good one, or the only fix would break a promise. Write the
argument down, [have someone try to break it](../what-no-default-closes.md), narrow the case by a refusal, and list the
rest.

- [A node that is resumed from an old image votes at once](restored-memory-skips-the-gate.md)
- [A reboot or a power cut beside a lost node stops the log](reboot-beside-a-loss-stops-the-log.md)
- [The dump of one table has no rows](dump-of-one-table-is-empty.md)
- [All 26](INDEX.md#the-design-has-a-price)
