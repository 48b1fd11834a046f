# Every bug, under its cause

[The kinds](README.md) and the labels are a model's. An entry with no mark is closed. **Open** means that all or part of
it is a [known issue](../../README.md#known-issues), and **limit** that the manual states it as a limit.

## Not known was taken for none

- **Open:** [The purger of encrypted columns reaches one tenant](column-purger-reaches-one-tenant.md)
- [Backfill reports done with rows left](backfill-reports-done-with-unticketed-rows.md)
- [A broker's pause sends copies to a topic that nobody finds](broker-pause-misplaces-copies.md)
- [A topic's census misses the copies that its user may not see](census-misses-copies-it-may-not-see.md)
- [A census missed the targets of an application's own router](census-misses-own-router.md)
- [A census of encrypted columns misses schemas and databases](census-misses-routed-stores.md)
- [A census misses the targets of a router that is behind a wrapper](census-misses-wrapped-router.md)
- [A census took a router for a pool](census-takes-router-for-pool.md)
- [A census takes a scoped proxy for one pool](census-takes-scoped-proxy-for-pool.md)
- [A broker that was cut off from its controller hid spare copies](cut-off-broker-hides-spare-copies.md)
- [A census in `@PostConstruct` counts nothing](early-census-counts-nothing.md)
- [A statement of erasure could pass over revoked rows](erasure-passes-over-rows.md)
- [After a restore, `find-revoked` does not name a revoked ticket](find-revoked-passes-foreign-ticket.md)
- [A foreign table's write commits after the receipt](foreign-table-commits-after-receipt.md)
- [A group whose offsets have expired skips its kept jobs](group-without-offsets-skips-kept-jobs.md)
- [Included resources hid a missing page](included-resources-hide-missing-page.md)
- [A withdrawal's stale hold kept a patient from consenting anew](keycloak-503-after-held-grant-is-revoked.md)
- [A cut-off Keycloak node granted to a deleted app](keycloak-cut-off-node-grants-deleted-app.md)
- [A withdrawal in Keycloak revoked nothing](keycloak-withdrawal-revokes-nothing.md)
- [An empty `still_live` proved nothing for a large revoke](large-revoke-hides-similar-grants.md)
- [Jobs before an earlier copy get none of their own](later-hold-gets-no-copies.md)
- [With `track_counts` off, a copy without tickets committed](migration-copies-when-counts-are-off.md)
- [A missing page lifted a denial](missing-page-lifts-denial.md)
- [The console and the API took "not known" for "none"](not-known-shown-as-none.md)
- [A notification commits after the receipt](notify-commits-after-receipt.md)
- [A notification was dropped in silence when the lease had expired](notify-dropped-without-a-lease.md)
- [Another owner's foreign key kept every revoked row of a table](other-owners-child-keeps-all-revoked-rows.md)
- [A withdrawal that lost a conflict left its grant held](plain-conflict-leaves-grant-held.md)
- [A plain commit that was refused returns normally](plain-refused-commit-returns.md)
- [On a plain connection, a repeated job confirmed a row that the standby lacked](plain-repeat-confirms-unreplicated-row.md)
- [A filtered search by POST passed for a whole export](posted-search-passes-for-whole.md)
- [Put returns without committing](put-returns-without-committing.md)
- [`verify()` asked whether a role may purge, and not whether anything does](python-never-purges.md)
- [An idle export of another user's was discarded](python-under-separate-users-fails.md)
- [Lost reports let a row through](refcursor-returns-revoked-rows.md)
- [The repeat of an unconfirmed insert confirms a row that is not durable](repeated-write-confirms-undurable-row.md)
- [A whole export hid another's missing page](second-export-hides-missing-page.md)
- [A cache's loader served revoked rows](spring-cache-loader-serves-revoked.md)
- [A tenant's sweep kept a Python purger from its turn](tenants-sweep-stops-the-purger.md)
- [`node trust` counts a node that has lost its data](trust-counts-emptied-node.md)
- [After a revoke, a notification that no text shows was dropped without an error](unseen-notify-is-dropped-quietly.md)
- [A grant stayed held once the second cause of its hold had vanished](vanished-second-cause-stays-held.md)
- [Verify misses a table behind a view](verify-misses-table-behind-view.md)
- **Open:** [A deletion that no export shows leaves its grant live](deleted-last-consent-stays-live.md)
- [A report of erasure needed the first era](erasure-report-needs-first-era.md)
- [An export that ran during a replacement revoked the grant](export-under-way-revokes-replaced-grant.md)
- [The gateway refused three kinds of valid token](gateway-refuses-valid-tokens.md)
- [A new node raised the alert about apps](new-node-raises-apps-alert.md)
- [A default nginx was not known as a proxy](newest-nginx-escapes-proxy-limit.md)
- [`"apps": null` gave a rule every app](null-apps-gives-all-apps.md)
- [One patient's search revoked another's grant](one-patients-search-revokes-anothers-grant.md)
- [A recovery forgot an enrolled host that was stopped](recovery-forgets-enrolled-host.md)

## What was remembered had gone stale, or was forgotten

- **Open:** [A killed agent saves no table](killed-agent-saves-no-table.md)
- [A node that has just been added cannot restart beside a loss](added-node-cannot-restart.md)
- [Deleting an app revoked the grant of a directory user's former patient](apps-deletion-revokes-former-patient.md)
- [A moved row keeps its first ticket](backfill-keeps-moved-rows-ticket.md)
- [Bare SQL reads a new materialized view](call-reads-new-exposure.md)
- [A changed default is ignored](changed-default-is-ignored.md)
- [A listener that was cut off from its broker overwrote newer rows](cut-off-listener-overwrites-newer-rows.md)
- [A consumer that dies leaves its spare copies behind](dead-consumer-leaves-copies.md)
- [Deleting a user whom LDAP had lost revoked their former patient's grant](deleting-ldap-user-revokes-old-patient.md)
- [Cached entities cannot be read after a rotation](destroyed-key-strands-cached-entities.md)
- [An agent trusted the recall before its predecessor](earlier-recall-trusted.md)
- [A cluster that has grown keeps its old quorum](grown-cluster-keeps-old-quorum.md)
- [A hand-over of agents left components out of receipts](hand-over-leaves-components-out.md)
- [Keycloak's answer to a portal listed a scope whose grant was revoked](keycloak-answer-lists-revoked-scope.md)
- [A read of a consent in Keycloak lists a revoked scope](keycloak-read-lists-revoked-scope.md)
- [A scope that the patient unticked stayed live](keycloak-unticked-scope-stays-live.md)
- [Properties that were set on a container later could skip jobs](later-properties-skip-jobs.md)
- [A user who is deleted from LDAP keeps their grants](ldap-deletion-goes-unseen.md)
- [Keycloak acted on a former patient when a directory failed or lost the user](ldap-outage-acts-on-old-patient.md)
- [A lifted job waits for a later job's hold](lifted-job-waits-for-later-hold.md)
- [A change of members voids a stopped node's restart mark](member-change-voids-restart-mark.md)
- [Under the new protocol of groups, a paused listener ran the jobs of partitions that it had lost](new-protocol-confirms-lost-partitions.md)
- [A grant outlived the exception that spared it](opt-out-exception-never-ends.md)
- [A change of partitions lost the owner's choice about purging](partition-change-loses-purge-choice.md)
- [A paused listener ran the jobs of a partition that it had lost](paused-listener-overwrites-newer-rows.md)
- [A purger went to sleep with revoked rows left](purge-forgets-locked-row.md)
- [Python started no purger for a role that it took only in transactions](python-never-purges-under-local-role.md)
- [Python purged as one role only](python-purges-only-first-tenant.md)
- [An unsafe set-up is not noticed](python-serves-revoked-on-unsafe-role.md)
- [A receipt left out open work that its host had reported](receipt-forgets-reported-open-work.md)
- [Replacing nodes changes how many must sign](replacement-lowers-signing-quorum.md)
- [A restart forgets damage in the archive](restart-forgets-archive-damage.md)
- [A restart forgets the copies of a partition's last jobs](restart-forgets-spare-copies.md)
- [A revoke jammed a live parent's cached collection](revoke-jams-cached-collection.md)
- [A rotation does not name the keys of lost disks](rotate-omits-lost-keys.md)
- [A Keycloak node that was cut off acted on a user's former patient](split-keycloak-acts-on-old-patient.md)
- [A cut-off Keycloak node gave a withdrawn refresh token the new ticket](split-keycloak-gives-old-refresh-token-new-ticket.md)
- [A paused listener with sub-batches overwrote newer rows](sub-batches-overwrite-newer-rows.md)
- [A sweep that had begun deleted rows after the owner had said no](sweep-ignores-purge-turned-off.md)
- [A `GuardedTable` stayed in the first tenant's schema](table-stays-in-first-tenants-schema.md)
- [A user who was linked to another patient kept the former one's grant](unlinked-user-keeps-grant.md)
- [Deleting an LDAP user while the directory is down revokes their former patient](user-deletion-in-outage-revokes-old-patient.md)
- [Queued tasks overwrote the rows of their partition's new owner](waiting-task-overwrites-new-owners-row.md)
- [A withdrawn node is sent the log after a restart](withdrawn-node-gets-log.md)
- [A vanished Consent kept its later end](vanished-consent-keeps-its-end.md)
- [A deleted Consent kept a withdrawn grant live](withdrawal-beside-vanished-consent-is-silent.md)

## A name was taken for the thing

- [A batch that never arrived was taken for another file's](batch-in-doubt-passes-for-another.md)
- [A bulk revoke said nothing of an overlapping scope](bulk-revoke-silent-on-overlapping-scope.md)
- [A write to a closed socket cut another connection](closed-socket-write-cuts-another.md)
- [A Consent said nothing of a grant under Patient/ID](consent-silent-on-other-spelling.md)
- [A denial missed an app's other name](denial-misses-apps-other-name.md)
- [The gate trusted a thread's name](gate-trusts-thread-names.md)
- [A batch's index named the wrong job](kafka-batch-dead-letters-wrong-job.md)
- [A rename left the old name's grants live](keycloak-rename-survives-refresh.md)
- [A library under a shared domain was taken for the application](library-passes-for-application.md)
- [A lifted hold of a whole patient came back from the same table](lifted-patient-hold-comes-back.md)
- [A member starts on another cluster's old disk](member-starts-on-foreign-old-disk.md)
- [A migration stops a subscriber](migration-stops-replication.md)
- [Live jobs were skipped after a move to a mirror](mirrored-offsets-drop-live-jobs.md)
- [A Consent that was entered in error linked two apps for good](mistaken-consent-links-two-apps.md)
- [Two names that only a denial gave were not linked](names-in-a-denial-link-no-apps.md)
- [An app's other name was neither revoked nor given back as its own was](other-name-is-not-settled.md)
- [A plain topic hid an absent component of the same name](plain-topic-hides-absent-component.md)
- [A Consent that got its id as it was stored still had no grant](posted-consent-still-lacks-grant.md)
- [A running purger stops once a migration has swapped its table](purger-stops-after-table-swap.md)
- [A survivor that is added after a restore keeps the lost cluster's log](readded-survivor-keeps-old-log.md)
- [A refused denial held nothing under its app's other name](refused-denial-misses-other-name.md)
- [A rebalance hid that a topic had been made again](remade-topic-rebalance-skips-jobs.md)
- [A running consumer skipped the first jobs of a topic that was made again](remade-topic-skips-jobs.md)
- [A consumer that resets to the latest skips a remade topic's first jobs](remade-topic-skips-jobs-at-latest.md)
- [A remade topic takes the old one's offset at an orderly stop](remade-topic-takes-old-offset-at-orderly-stop.md)
- [A changed identifier revoked a grant that a Consent still permitted](renamed-app-loses-permitted-grant.md)
- [After a rename, a withdrawal missed the grants under the old name](renamed-apps-grants-stay-held.md)
- [Deleting a user who came back and was renamed left their lost grant](renamed-successors-deletion-revokes-nothing.md)
- [Hosts with a shared home saved their tables in one file](shared-home-mixes-saved-tables.md)
- [A copy of a survivor's log gives two patients one ticket](survivor-copy-reuses-tickets.md)
- [A survivor's old log undoes a restore](survivors-old-log-undoes-restore.md)
- [A shared cache gave Ann's letter to a request for Bob's](valkey-cache-mixes-up-keys.md)
- [A withdrawal ignored its app's other name](withdrawal-silent-on-apps-other-name.md)
- [A consumer of the wrong cluster marked jobs as run](wrong-clusters-consumer-vouches-for-jobs.md)
- [A corrected name went on linking two apps](corrected-app-name-revokes-other-app.md)
- [A new store under a retired name was overdue at once](new-store-under-old-name-is-overdue.md)
- [A recovery judged a host by a former credential](recovery-judges-host-by-former-credential.md)
- [A second name for an issuer shadowed the first](second-issuer-shadows-the-first.md)
- [A tenant's table was not swept, and was stated erased](spring-states-unswept-tenant-erased.md)

## An outside system behaved otherwise than assumed

- **Open:** [MirrorMaker stops on a guarded topic](mirror-maker-stops-on-guarded-topic.md)
- [The adding of a node does not return](add-of-a-node-hangs.md)
- [`protect` broke another owner's policy](anothers-policy-fails-on-protected-table.md)
- [After a sign-out, Back signed in again](back-signs-in-again.md)
- [A connection that broke during a catch-up ruined the node](broken-catch-up-ruins-the-node.md)
- [The client crashed beside HAPI 8.4](client-crashes-beside-hapi.md)
- [The Java client stayed cut off after the network had healed](client-stays-cut-off-after-heal.md)
- [A crash of PostgreSQL could undo deletions that had been stated](crash-undoes-stated-purge.md)
- [A consumer that had been dropped from its group failed to close](dropped-consumer-fails-to-close.md)
- [The end of a part dropped changes that a later transaction confirmed](end-of-part-drops-changes.md)
- [An entity that Hibernate had enhanced could not be loaded](enhanced-entity-cannot-load.md)
- [The export server answered nothing beside the AWS SDK](export-breaks-beside-aws-sdk.md)
- [Firefox kept a receipt in the page after a sign-out](firefox-keeps-receipt-after-sign-out.md)
- [A listener that had left its group stored its row](former-owner-commits-under-load.md)
- [A function of a table's row type was lost](function-of-row-type-is-lost.md)
- [A cascade within a transaction left the grant live](hapi-cascade-leaves-grant.md)
- [The interceptor ran too early, and refused a tag on an old version](hapi-order-and-tags.md)
- [A JTA commit loses rows](jta-commit-loses-rows.md)
- [A large query fails under some settings](large-query-fails-under-driver-settings.md)
- [Liquibase could not start with a user of its own](liquibase-cannot-start.md)
- [A lost lease looks like a missing row](lost-lease-looks-like-missing-row.md)
- [A migration as a replica drops the protection](migration-as-replica-drops-protection.md)
- [A migration with a deferred key cannot commit](migration-deferred-key-cannot-commit.md)
- [A migration ends early, and drops grants](migration-ends-early-and-drops-grants.md)
- [A query that had often run failed once after a migration](migration-fails-warm-query.md)
- [A tenant's policy is void](migration-leaves-tenant-policy-void.md)
- [A partition stalled after a nack in a cooperative rebalance](nack-stalls-partition-in-rebalance.md)
- [With the driver's autosave, a late plain commit is not sent again](plain-late-commit-fails-under-autosave.md)
- [A policy on the stored name was ignored](policy-on-stored-name-is-ignored.md)
- [A policy that read a protected table failed](policy-that-reads-protected-table-fails.md)
- [A transaction left its work on a pool's thread](pool-thread-keeps-earlier-jobs-tickets.md)
- [A pooled statement keeps an abandoned batch](pooled-statement-keeps-abandoned-batch.md)
- [Protect hides rows from the owning component](protect-hides-rows-from-owning-component.md)
- [A published table without a replica identity was not purged](published-table-without-identity-is-not-purged.md)
- [The purge cascades past a forced policy](purge-cascades-past-forced-policy.md)
- [The purge deletes live rows](purge-deletes-live-rows.md)
- [The purge fails on cycles and on some keys](purge-fails-on-cycles-and-extension-keys.md)
- [Python reports a committed row as failed](python-committed-row-reported-as-failed.md)
- [Python's first commit is not durable](python-first-commit-lost-in-crash.md)
- [A refused stream of events stalled its connection](refused-stream-stalls-its-connection.md)
- [A Spring Batch reader skipped live rows after a revoke](restarted-batch-reader-skips-rows.md)
- [A restored cluster never starts if most nodes lack the data](restored-data-on-a-minority-hangs.md)
- [A revoked row held back a parent on which its owner may make no trigger](revoked-child-blocks-foreign-parent.md)
- [A rewritten batch stores one row](rewritten-batch-loses-rows.md)
- [Saving a Consent again did not give the grant that had failed](saving-again-grants-nothing.md)
- [A repeated `finish` confirmed an export that the disk had lost](second-finish-confirms-lost-export.md)
- [A checked cache loaded many times, and had no meters](spring-cache-sync-and-meters.md)
- [A ROLLBACK in SQL undoes nothing](sql-rollback-keeps-rows.md)
- [`verify()` and the purger undid the pool's schema](start-up-undoes-schema-of-pool.md)
- [A stateless session stored text without its source's ticket](stateless-update-drops-tickets.md)
- [A table whose keys were only on its partitions was not purged](table-without-key-is-not-purged.md)
- **Open:** [The test kit and an embedded agent did not start beside the AWS SDK](testkit-breaks-beside-aws-sdk.md)
- [`TMOUT` killed valid children](tmout-kills-valid-child.md)
- [An upsert copied the value that it replaced, without its tickets](upsert-copies-old-value-without-its-tickets.md)
- [A WebSocket lost its upgrade](websocket-handshake-is-broken.md)
- [The chart's agents never started under GKE's rule](agents-never-start-on-gke.md)
- [An issuer that signs with Ed25519 was trusted, and all its tokens were refused](eddsa-issuer-is-trusted-and-refused.md)
- [A broker's limit on timestamps blocked a partition](end-marker-blocks-partition.md)
- [A half-detached partition was stated erased](half-detached-partition-is-stated-erased.md)
- [The manual's Helm step reset the image and the storage class](helm-step-resets-image-and-storage.md)
- [`login` printed no address](login-prints-no-address.md)
- [The long form of a token's type was refused](long-form-of-token-type-is-refused.md)
- [A new key without a new id was refused](new-key-without-new-kid-is-refused.md)
- [A push dialled only its receiver's first address](push-never-tries-second-address.md)
- [A list that the console saved twice did not verify](second-save-is-renamed.md)
- [A Valkey failover was not taken for a restore](valkey-failover-is-not-noticed.md)

## A clock was trusted

- **Open:** [Clocks that are mended while the log is down hold valid grants](mended-clocks-hold-valid-grants.md)
- **Limit:** [A lease on a slightly slow clock outlasts the bound](slightly-slow-clock-goes-unnoticed.md)
- [A step back of the clocks let a grant outlive its end](clock-jump-back-keeps-ended-grant.md)
- [A Consent's last day ended at another time on each machine](consent-end-depends-on-zone.md)
- [A fast clock hides a pause](fast-clock-commits-after-hidden-pause.md)
- [A log node's wrong clock costs healthy hosts their leases](faulty-node-clock-costs-leases.md)
- [Keycloak's clock decided which grant an imported consent ended](import-is-timed-by-two-clocks.md)
- [A jump that only a follower saw revoked grants early](jump-that-a-follower-saw-revokes-early.md)
- [A follower that saw a step late counted it twice](late-follower-counts-step-twice.md)
- [A long stop hid a step of the clocks](long-stop-hides-clock-step.md)
- [Clocks that are ahead for one boot hold valid grants](mended-guess-holds-valid-grants.md)
- [Mending a step back after a restart revives ended grants](mended-step-back-revives-ended-grants.md)
- [The next leader kept a reboot's silence in doubt](next-leader-keeps-silence-in-doubt.md)
- [The next leader missed a member's step back](next-leader-misses-members-step-back.md)
- [One fast clock revoked the grants of held withdrawals](one-fast-clock-revokes-held-grants.md)
- [A node with a fast clock said that an end had passed](one-fast-clock-says-end-has-passed.md)
- [One rebooted leader hid a step that the others had noticed](one-reboot-hides-clock-step.md)
- [One slow clock cancelled a step back](one-slow-clock-cancels-step-back.md)
- [A rebooted leader missed a step back](rebooted-leader-misses-step-back.md)
- [A renewal during a jump of the clocks was dropped](renewal-is-dropped-in-clock-jump.md)
- [A member that restarted twice forgot a step ahead](restarted-member-forgets-step-ahead.md)
- [Restarts after a jump of the clocks revoked grants early](restarts-after-clock-jump-revoke-early.md)
- [An unchanged opt-out became a new denial when its exception ran out](run-out-opt-out-ends-newer-grants.md)
- [A patient's search missed an app's hold after a step back of the clocks](search-misses-apps-hold-after-step-back.md)
- [After the clocks stepped ahead, sign-ins were judged by the old time](sign-ins-keep-the-time-before-a-step.md)
- [A slow clock blocked a partition at a dead letter](slow-clock-blocks-partition.md)
- [A small step back dropped the doubt of a step ahead](small-step-back-drops-doubt-of-step-ahead.md)
- [A step back hid a later step ahead from a rebooted leader](step-back-hides-later-step-ahead.md)
- [A step that equalled a boot clock's drift was believed](step-that-matches-drift-is-believed.md)
- [Two doubts of the clocks shorten a withdrawal's day](two-doubts-shorten-withdrawals-day.md)
- [An uneven step of the clocks was added again every 5 s](uneven-clock-step-grows-without-end.md)
- [A step of the clock froze an issuer's keys](clock-step-freezes-issuers-keys.md)
- [A token outlived its end after all clocks were mended](expired-token-works-after-clocks-are-mended.md)
- [One slow node revived an expired token](expired-token-works-again.md)
- [An exporter's fast clock made an old export pass for a new one](fast-exporter-revokes-replaced-grant.md)
- [One fast host made a newer denial pass for an older one](fast-host-clock-drops-denial.md)
- [One fast host hid a retired store from a signed report](fast-host-clock-hides-retired-store.md)
- [One fast host made a store overdue late](fast-host-clock-puts-erasure-off.md)
- [One fast host made the loader refuse a newer permit](fast-host-clock-refuses-newer-permit.md)
- [A slow server's No lost to the Yes before it](hapi-slow-clock-drops-denial.md)
- [A clock that had been mended let a grant outlive its end](mended-clock-lets-grant-outlive-its-end.md)
- **Open:** [A grant that an earlier release dated early keeps that date](old-grants-keep-an-early-date.md)
- [One slow node kept an ended grant working](one-slow-clock-keeps-ended-grant.md)
- [A clock that had been ahead barred every withdrawal](plain-hapi-fast-clock-bars-withdrawal.md)
- [A renewal got 200 and was dropped while the clocks differed](renewal-is-dropped-while-clocks-differ.md)
- [A follower that replayed could bring back a doubt](replaying-follower-brings-doubt-back.md)
- [A search listed a hold from before the grant](search-lists-hold-before-grant.md)
- [One slow host dated a gap and a hold early](slow-host-clock-dates-gap-early.md)
- [One slow host made an older denial revoke newer grants](slow-host-clock-revokes-newer-grant.md)

## Stored bytes were trusted

- [The archive can be the only copy, on one disk](archive-directories-on-one-disk.md)
- [A backup lacks the archived receipts](archive-is-the-only-copy.md)
- [A backup to one node's own disk hid old receipts from the others](backup-elsewhere-hides-dropped-history.md)
- [A backup seals rot, and its restore loses receipts everywhere](backup-hides-rot.md)
- [A change of backup storage kept a rotten copy](backup-keeps-rotten-copy.md)
- [A backup to other storage left an era's only copy behind](backup-leaves-only-copy-behind.md)
- [Bad archive files go unnoticed or unrepaired](cut-archive-passes-restore.md)
- [One flipped bit in the format's version kept a node down](flipped-format-digit-keeps-node-down.md)
- [Records that a node keeps from its own history are not saved](kept-records-are-not-saved.md)
- [A later page of a slot that went back hid an effect](later-page-rollback-hides-effect.md)
- [One lost file of the archive takes the proofs of earlier eras](lost-era-takes-earlier-proofs.md)
- [A lost tile cost sound receipts their proofs](lost-tile-loses-proofs.md)
- [A new receipt needs an old archive file](new-receipt-needs-old-archive.md)
- [Disk faults on one node at a time lost accepted revokes](old-disks-in-turn-lose-revokes.md)
- [One changed bit spreads to the other nodes](one-bad-byte-stops-the-log.md)
- [A node's own copy of old history could rot unseen](own-copy-rots-unseen.md)
- [A changed bit in a node's restored seals forks its history](restored-copy-rot-forks-history.md)
- [A lone node lost its last write if both copies of it rotted](rot-in-last-write-passes-for-a-tear.md)
- [Rot in old entries stopped a node again and again](rot-in-old-entries-stops-node-for-good.md)
- [Rot in the last write passes for a torn one](rot-passes-for-torn-write.md)
- [The second node to catch up was sent empty entries](second-returning-node-gets-empty-entries.md)
- [A power cut after `recover start` emptied the authority](power-cut-after-recover-start.md)

## Text was read wrongly

- [Three slips in reading a bulk file](bulk-file-slips.md)
- [A case in a URL was signed as another](case-in-url-is-mangled.md)
- [The proxy misjudged the end of a body with a content coding](coding-passes-for-end-of-body.md)
- [A column named notify failed plain reads](column-named-notify-fails-reads.md)
- [A comment or a quote hid a call that no rollback undoes](comment-hides-lasting-call.md)
- [A column that was named like a protected table stopped a service](formula-word-stops-start.md)
- [A null part widened a revoke in Java](java-null-part-widens-revoke.md)
- [An upsert failed on a `json` value with a zero byte](json-with-nul-fails-upsert.md)
- [A public key's file with a byte order mark is refused](key-file-with-byte-order-mark-is-refused.md)
- [A rename at an address with a last slash revoked nothing](keycloak-rename-by-other-url.md)
- [Wrong answers at the edges of names and times](listed-grant-cannot-be-revoked.md)
- [A change of locale sets sound data aside](locale-change-discards-log.md)
- [A locale with other digits fails every commit](locale-fails-every-commit.md)
- [The C locale filed revokes under a mangled case](locale-files-revoke-under-other-case.md)
- [A mistyped withdrawal passes](mistyped-withdrawal-passes.md)
- [A row without tickets fails with an internal error](null-tickets-error-names-nothing.md)
- [An opt-out kept a grant to write](opt-out-keeps-write-grant.md)
- [A padded name got the answer "never granted"](padded-app-was-never-granted.md)
- [A padded id makes a live value look damaged](padded-id-damages-live-value.md)
- [The purge fails on ordinary tables](purge-never-sweeps-ordinary-tables.md)
- [A Python write dropped the end of an array](python-write-drops-end-of-array.md)
- [A receiver whose app was spelt in decomposed Unicode was told nothing](receiver-in-other-unicode-hears-nothing.md)
- [`recover lost` refused a file that was not UTF-8](recover-lost-refuses-latin-1.md)
- [A replaced row dies with its old grant](replaced-row-dies-with-old-grant.md)
- [A second header passed for a repeat](second-header-is-taken-for-a-repeat.md)
- [An upsert fails on some JSON](upsert-fails-on-json-nul.md)
- [A header's file was sent with its name](header-file-is-sent-with-its-name.md)
- [A list left dates with the day first unguarded](list-leaves-dates-unguarded.md)
- [A malformed sign-in flooded the log](malformed-sign-in-floods-the-log.md)
- [A migration changed a string constant in a view](migration-rewrites-string-constant.md)
- [Our own list was misread as a bulk file](own-list-is-misread.md)
- [A file in UTF-16 was refused with no cause](utf-16-file-is-refused-without-cause.md)

## Someone was trusted too far

- [Altered bundles verified](altered-bundle-verifies.md)
- [A token for audits got working tickets](audit-token-gets-tickets.md)
- [The cluster's key alone could forge a proof](cluster-key-forges-proofs.md)
- [The gateway took expired tokens, and tokens that are bound to a key](gateway-takes-expired-and-bound-tokens.md)
- [A group's offset opens its spare copies](groups-offset-opens-spare-copies.md)
- [Three more ways to a ticket in Keycloak without the patient's word](keycloak-consent-by-others.md)
- [With the manual's token, Keycloak never placed a late hold](keycloak-never-holds-lost-grant-without-audit.md)
- [A lift showed another caller's patient and case](lift-shows-anothers-patient.md)
- [The Node example named no reader](node-example-names-no-reader.md)
- [One node could leave a revoke out of a bundle](one-node-can-shorten-a-bundle.md)
- [A request's body replaced a row's tickets](request-body-replaces-rows-tickets.md)
- [A portal's token revokes a whole app](revoke-token-ends-whole-app.md)
- [A starting agent believed a withdrawn node that answered first](starting-agent-trusts-withdrawn-node.md)
- [A thief's issuer outlasted the steps after a theft](issuer-outlasts-steps-after-theft.md)

## Something old or repeated acted as new

- [A deleted Consent's grant stayed held after a whole export](deletion-on-incomplete-page-stays-held.md)
- **Open:** [A new consent meets a held withdrawal](new-consent-meets-held-withdrawal.md)
- **Limit:** [A send whose answer is lost is stored twice](kafka-send-is-stored-twice.md)
- [An advisory lock is taken twice](advisory-lock-taken-twice.md)
- [A withdrawal did not undo an app's first approval by CIBA](ciba-approval-outlives-withdrawal.md)
- [Closing a Consent that had run out revoked a later grant](closing-run-out-consent-revokes.md)
- [A Consent's earlier end was ignored](consent-earlier-end-ignored.md)
- [A copy of a finished file ended newer consents](copied-file-revokes-again.md)
- [Correcting a withdrawal's date revoked a newer grant](corrected-withdrawal-revokes-newer-grant.md)
- [A delayed statement could hide a store's restore](delayed-statement-hides-restore.md)
- [A deletion was ignored after a server's numbers began again](deletion-ignored-after-renumbering.md)
- [Evidence acted again for a token of another name](evidence-acts-again-for-another-token.md)
- [A second `revoke --evidence` said that a revoke was not sent](evidence-denies-what-it-sent.md)
- [A repeated export call doubled records](export-retry-repeats-records.md)
- [A repeat with `--extend` replaced an end that was moved after it was named](extend-removes-end-moved-after-it-was-named.md)
- [Taking back a failed write dropped a portal's end](failed-write-drops-portals-end.md)
- [A bulk revoke that was run again ended newer consents](finished-file-revokes-again.md)
- [A late copy of a grant call undoes a later call](finished-grant-call-moves-end-again.md)
- [A finished bulk revoke was forgotten, and ended newer consents](forgotten-file-revokes-again.md)
- [A repeat with `--extend` undid a patient's earlier end](grant-file-extend-undoes-shortened-end.md)
- [A file of grants mishandled repeats and holds](grant-file-mishandles-repeats-and-holds.md)
- [A grant outlived both of its Consents](grant-outlives-both-consents.md)
- [Narrowing a Consent put off a portal's end](hapi-narrowing-puts-end-off.md)
- [An old permit under a new id undid a withdrawal](hapi-old-permit-undoes-withdrawal.md)
- [Storing an old Consent again revoked a newer grant](hapi-resave-revokes-newer-grant.md)
- [An update into a denial left access live](hapi-update-to-denial-leaves-access.md)
- [A value overtook the deletion marker before it](kafka-deletion-overtaken-by-later-send.md)
- [A withdrawal that Keycloak sent late revoked a newer consent](keycloak-late-withdrawal-ends-newer-grant.md)
- [Loading an old Consent again undid a late withdrawal](keycloak-late-withdrawal-is-undone-by-reload.md)
- [Deleting a renamed client revoked its successor's grant](keycloak-old-client-revokes-successors-grant.md)
- [A device code from before a withdrawal got a later consent's ticket](keycloak-old-device-code-gets-new-ticket.md)
- [A refresh token of a deleted scope got a new consent's ticket](keycloak-old-refresh-token-gets-new-ticket.md)
- [A consent that a portal wrote back late granted a revoked scope again](keycloak-stale-consent-grants-again.md)
- [Unlinking a guardian revoked the patient's newer grant](keycloak-unlink-revokes-newer-grant.md)
- [A Yes or a late poll gave a grant that the patient had not been asked for](keycloak-unlisted-scope-comes-back.md)
- [A late grant without a key undid an extension](keyless-grant-undoes-extension.md)
- [A hold that was sent twice without a key was placed twice](keyless-hold-is-placed-twice.md)
- [A former owner's late commit erased the key of spare copies](late-ack-erases-key-of-spare-copies.md)
- [A batch that arrived late revoked again after a colleague had finished the file](late-batch-of-other-token-revokes-twice.md)
- [A late copy of a grant closed a newer hold](late-grant-closes-newer-hold.md)
- [A late commit passed a job of a partition that had moved](late-offset-passes-job-of-lost-partition.md)
- [A late renewal kept a rebooted host's old table, and hid an absent component](late-renewal-hides-absent-component.md)
- [A late table's hold was reported and not placed](late-table-holds-nothing.md)
- [An abandoned request landed after a later send](leader-move-puts-old-value-last.md)
- [A grant was free for a moment between two holds](lift-overtakes-hold.md)
- [Two old Consents acted on newer decisions](old-consent-acts-on-newer-decision.md)
- [An old permit undid a withdrawal on HAPI](old-permit-undoes-cut-short.md)
- [An older export revoked a grant that was held for a missing page](older-export-revokes-held-deletion.md)
- [An older table overwrote a host's evidence](older-table-overwrites-evidence.md)
- [A later end that the outbox sent was ignored](outbox-drops-later-end.md)
- [A pipelined grant closed a newer hold](pipelined-grant-closes-newer-hold.md)
- [A plain server's slow write beat a later one](plain-slow-write-beats-later-one.md)
- [A grant that the client had reported as refused came alive](refused-grant-comes-alive.md)
- [The repeat of a grant that a hold had refused was answered wrongly](refused-grant-repeat-is-answered-wrongly.md)
- [A finished file that was renamed ended newer consents](renamed-file-revokes-again.md)
- [A repeat with `--extend` removed an end that a patient had set since](repeat-with-extend-removes-patients-end.md)
- [A repeated file of grants undid an end that had been moved](repeated-grant-file-undoes-later-end.md)
- [A repeated grant call is answered wrongly](repeated-grant-is-answered-wrongly.md)
- [A repeated grant was told that its end had passed](repeated-grant-says-end-has-passed.md)
- [A repeated key is refused as too large](repeated-key-refused-and-file-revokes-twice.md)
- [A job that ran again got the headers that its refused attempt had changed](rerun-gets-changed-headers.md)
- [A job that ran again got the objects of its refused attempt](rerun-gets-used-objects.md)
- [A second run leaves an advisory lock](rerun-leaves-advisory-lock.md)
- [A job that ran again took its own row for a second source](rerun-trips-over-its-own-row.md)
- [An old permit under a new date undid a revoke](restamped-permit-undoes-revoke.md)
- [An interrupted run with `--again` was not resumed](resumed-again-revokes-twice.md)
- [A load that was run again refused the versions that it had begun to apply](resumed-consent-load-refuses-new-version.md)
- [A script stores rows twice](script-stores-rows-twice.md)
- [A second confirmation ignored an earlier end](second-confirm-keeps-later-end.md)
- [An export from between two replacements revoked the grant](second-withdrawal-falls-to-older-export.md)
- [A stalled load of Consents ended a newer grant](stalled-consent-load-ends-newer-grant.md)
- [A text stream is stored wrongly](stream-parameter-stored-wrongly.md)
- [Streamed bytes are stored as zeros](streamed-bytes-stored-as-zeros.md)
- [A hold that timed out was placed twice](timed-out-hold-is-placed-twice.md)
- [Two withdrawals on one page got one hold](two-withdrawals-on-one-page-get-one-hold.md)
- [A list of scopes that came without its date granted a revoked scope again](undated-write-grants-again.md)
- [An imported consent that no token had used ended a newer grant](unused-consent-ends-newer-grant.md)
- [A withdrawal without meta passed in silence](withdrawal-without-meta-passes-silently.md)
- [A late copy of `issuer trust` brought a removed issuer back](late-trust-brings-removed-issuer-back.md)
- [A seek to an old offset skipped the jobs of a new topic](listener-skips-jobs-of-remade-topic.md)
- [An older export gave a withdrawn grant again](older-export-revives-withdrawn-grant.md)
- [One new app was charged many times](one-new-app-is-charged-many-times.md)
- [A rebooted host could not be resumed](rebooted-host-cannot-be-resumed.md)
- **Open:** [A grant request that guessed an epoch can act after a revoke](future-epoch-grants-after-revoke.md)

## Two steps were taken for one

- [A withdrawal whose commit fails in HAPI still revokes](failed-commit-still-revokes.md)
- [Withdrawing a running node locked sound hosts out](withdrawn-node-locks-hosts-out.md)
- [A backup loses a roll call if its node takes a snapshot meanwhile](backup-across-snapshot-drops-roll-call.md)
- [A backup drops pending roll calls](backup-drops-roll-calls.md)
- [A busy witness cosigned no large bundle](busy-witness-cosigns-no-bundle.md)
- [A witness that several commands shared made them say that history had shrunk](busy-witness-cries-shrunk.md)
- [Closing the guard withheld valid lines in a log's queue](close-withholds-valid-queued-lines.md)
- [A write during another's replacement revoked a valid grant](concurrent-replacement-kills-tickets.md)
- [An agent that stopped early in an outage saved no table](early-stop-in-outage-saves-no-table.md)
- [`revoke --evidence` ended grants that were given while it ran](evidence-ends-new-grants.md)
- [Exiting dropped the bytes of the last jobs](exit-drops-last-jobs.md)
- [An exit ended a whole stream with a reset](exit-resets-a-whole-stream.md)
- [A crash leaves an export's hidden copy](export-leaves-hidden-copy.md)
- [A report that failed had every row revoked twice](failed-report-revokes-twice.md)
- [A failed start uses up the mark on the disk](failed-start-loses-the-mark.md)
- [The guard's flush corrupted a shared archive](guards-flush-corrupts-shared-archive.md)
- [A hidden worker's write failed while it started a subprocess](hidden-worker-with-subprocess-cannot-write.md)
- [An insert deletes the row that was just put](insert-deletes-row-that-was-just-put.md)
- [A killed command left an empty configuration file](interrupted-command-empties-config.md)
- [An interrupted join or issue could not be repeated](interrupted-issue-cannot-be-repeated.md)
- [An interrupted `recover start` dropped the fleet](interrupted-start-drops-the-fleet.md)
- [A failed join uses up its token](join-burns-token.md)
- [A compressed send was stored ten times](kafka-zstd-repeats-sends.md)
- [A consent that fails to commit leaves its grant live](keycloak-grant-without-consent.md)
- [Overlapping refreshes brought a revoked grant back](keycloak-refreshes-revive-revoked-grant.md)
- [A Yes outlived the deletion of its app, scope or patient link](keycloak-yes-outlives-deleted-app.md)
- [A first Yes outlived its user's deletion](keycloak-yes-outlives-deleted-user.md)
- [A node that was killed just after a start could not restart beside a loss](kill-just-after-start-voids-mark.md)
- [A denial that was never stored goes on barring permits](killed-denial-stays.md)
- [A write whose server was killed kept a withdrawn grant live](killed-write-keeps-withdrawn-grant-live.md)
- [A failed write's late revoke left an active Consent without its grant](late-revoke-outlasts-retraction.md)
- [A writer with an old ring added a value after the count](late-writer-uses-destroyed-key.md)
- [A second refused task could lose its way back](later-seek-overtakes-earlier.md)
- [A stopping sidecar killed its workers](python-worker-dies-with-stopping-sidecar.md)
- [A racing upsert gets the wrong tickets](racing-upsert-gets-wrong-tickets.md)
- [A refused run emptied the report of the one under way](refused-run-damages-report.md)
- [`restore` replaces the keys before it refuses a later release's backup](restore-changes-keys-before-refusing.md)
- [A restore went back to the former backup storage](restore-returns-to-former-storage.md)
- [A failed withdrawal was never taken back](retraction-is-dropped.md)
- [Bytes that had arrived kept the guard full](sent-bytes-keep-the-guard-full.md)
- [A short Python job purged only a table's first rows](short-python-job-purges-only-first-rows.md)
- [The restore of a dump was not noticed if a sweep fell within it](slow-restore-of-a-table-is-not-noticed.md)
- [A standby gave up when another agent made the lock file first](standby-dies-making-the-lock.md)
- [A node that stopped just after a start could not restart beside a loss](stop-just-after-start-voids-mark.md)
- [A stopped node went on making its start-up cache](stopped-node-goes-on-making-its-cache.md)
- [A Consent that HAPI had committed got no grant](stored-consent-lacks-grant.md)
- [Two tokens' readers raced in the stream](two-tokens-race-in-the-stream.md)
- [An unfinished restore founds an empty cluster](unfinished-restore-founds-empty-cluster.md)
- [A zip's close threw another job's revoke](zip-close-throws-anothers-revoke.md)
- [The cursor of the present came with events](cursor-now-comes-with-events.md)
- [Go's writers waited for each other while they held their permits](go-writers-queue-under-permits.md)
- [A row that moved between tables was stated erased](moved-row-is-stated-erased.md)
- [A deleted Consent's ticket came back on another server](plain-hapi-deleted-consents-ticket-returns.md)
- [A withdrawal that was stored last lost to an earlier save](plain-hapi-stored-withdrawal-stays-live.md)
- **Open:** [A batch can close a hold and then meet a limit](refused-batch-can-race-a-limit.md)
- [A batch that was refused had closed holds](refused-batch-closes-holds.md)
- [A refused `token issue` left a token](refused-token-issue-leaves-a-token.md)
- [A survivor's history was ahead of its rows](survivors-history-is-ahead.md)
- [Two changes at once left a removed issuer trusted](two-changes-leave-removed-issuer-trusted.md)

## A job counted as done, or as failed, too soon

- **Open:** [Retention removes a job that waits for a lift](retention-removes-kept-job.md)
- [Offsets stayed uncommitted when tasks acknowledged their jobs](acknowledged-offsets-stay-behind.md)
- [One revoke lost the other jobs of a batch](batch-revoke-loses-other-patients-jobs.md)
- [A batch's queued task overtakes a held job of its key](batch-task-overtakes-held-job.md)
- [A full guard discarded valid jobs](big-batches-discard-valid-jobs.md)
- [A recurring task that was rarely idle held its job's offset](busy-recurring-task-holds-offset.md)
- [A refusal that a part caught lost its job](caught-refusal-still-loses-job.md)
- [Compaction removes a kept job, and its copy is not used](compaction-removes-kept-job.md)
- [A plain consumer dropped a live job for another's revoke](consumer-drops-live-job-as-revoked.md)
- [Slow downloads made a listener discard its jobs](downloads-make-listener-discard-jobs.md)
- [A failed commit of offsets sent healthy jobs to the recoverer](failed-commit-dead-letters-jobs.md)
- [A poll that failed in a pause stopped the listener](failed-poll-stops-paused-listener.md)
- [The offset passed a job whose fallback stage was queued](fallback-stage-is-not-awaited.md)
- [A full guard could not be retried](full-guard-fails-jobs.md)
- [A plain consumer's job was done although its send was refused](ignored-send-loses-plain-job.md)
- [A batch was done although another patient's revoke had refused its sends](ignored-send-meets-anothers-revoke.md)
- [A value that could not be deserialized blocked a plain consumer](kafka-bad-value-blocks-consumer.md)
- [A deletion marker was lost in a pause of the broker](kafka-deletion-lost-in-broker-pause.md)
- [A new group that starts at the end could lose its first jobs](latest-consumer-loses-paused-jobs.md)
- [Spring's default error handler discarded a job with no usable ticket](listener-discards-ticketless-job.md)
- [A job was lost if its task was refused after its partition had left](moved-partition-loses-refused-task.md)
- [An acknowledgement counted although its attempt was refused](outage-loses-acknowledged-job.md)
- [An outage lost the jobs of an asynchronous listener](outage-loses-async-listeners-jobs.md)
- [A send that lacked a lease was lost if a task made it](outage-loses-send-from-task.md)
- [An outage lost the sends of committed jobs](outage-loses-sends-of-committed-jobs.md)
- [A listener's own commit passed an unfinished job](own-commit-passes-unfinished-job.md)
- [A listener that seeks to its own offset skips kept jobs that compaction removed](own-offset-skips-compacted-jobs.md)
- [A listener that sought to its own offset still skipped compacted kept jobs](own-offset-skips-kept-jobs.md)
- [A recoverer that stores jobs blocked its partition](parking-recoverer-blocks-partition.md)
- [A paused listener's waiting jobs were lost if anything committed its position](pause-commits-past-waiting-jobs.md)
- [A queued send overtakes a held one of its key](queued-send-overtakes-held-send.md)
- [A queued task overtakes a held job of its key](queued-task-overtakes-held-job.md)
- [A recurring task took its partition back to a finished job](recurring-task-takes-partition-back.md)
- [A listener's task that was refused lost its job](refused-task-loses-its-job.md)
- [Retention during a replay skips jobs that have copies](retention-in-replay-skips-copies.md)
- [One revoke stopped a listener with asynchronous acknowledgements](revoke-stalls-listener-with-async-acks.md)
- [One revoke stopped a retry topic](revoke-stops-retry-topic.md)
- [A skipped job committed the unfinished jobs before it](revoked-job-commits-past-unfinished-jobs.md)
- [Revoked entities in the second-level cache dropped a live job](second-level-cache-drops-live-job.md)
- [A seek to the beginning gives no finished job](seek-to-beginning-skips-jobs.md)
- [A job was lost when its task caught the refusal of a write](task-catches-refused-write.md)
- [The task of a job with no tickets was lost when it was refused](ticketless-jobs-task-is-lost.md)
- [A record with no ticket discarded the rest of a retried batch](ticketless-record-discards-rest-of-batch.md)
- [A record with no ticket stopped a plain consumer](ticketless-record-stops-plain-consumer.md)
- [A listener whose first jobs are all held loses them at a restart](uncommitted-listener-loses-held-jobs.md)

## A doubt led to a step that cannot be undone

- [A doubted end was revoked at a limit of holds](doubted-end-is-revoked-at-limit.md)
- [A stamp 20 s ahead revoked an unchanged permit](fast-stamp-revokes-unchanged-permit.md)
- [A clock that was ahead still revoked permitted grants](fast-stamp-still-revokes.md)
- [A file of grants revoked a held grant](grant-file-revokes-held-grant.md)
- [An import that overwrote a client revoked its grants](keycloak-import-of-client-revokes.md)
- [A rename or an import in Keycloak revoked grants that nobody withdrew](keycloak-rename-revokes.md)
- [Keycloak revoked a lost consent that it could not hold](keycloak-revokes-where-it-cannot-hold.md)
- [Keycloak took a hold for a revoke](keycloak-takes-hold-for-revoke.md)
- [A wrong LDAP filter revoked grants for good](keycloak-wrong-filter-revokes.md)
- [Another app's Consent revoked a grant that waited for a page](other-load-revokes-grant-held-for-page.md)
- [A part of an export revoked at once](part-of-export-passes-for-whole.md)
- [A denial that a grant cannot express restricts nothing](refused-denial-leaves-access.md)
- [A withdrawal and its replacement in two commands cost the grant its tickets](split-export-costs-tickets.md)
- [A deletion with no time revoked a replaced Consent's grant](undated-deletion-revokes-replaced-grant.md)
- [A withdrawal that cannot be ordered against a grant leaves it live](unordered-withdrawal-leaves-access.md)
- [A mistyped mapper revoked grants](keycloak-mapper-typo-revokes.md)
- [An import of a realm revoked every grant](keycloak-realm-import-revokes-all.md)
- [A day's delay turned a hold into a revoke](late-file-finds-replaced-grant-revoked.md)
- **Open:** [A replacement that was never loaded costs a held grant its ticket](unseen-replacement-costs-held-ticket.md)

## A restore or a recovery left a gap that other code ignored

- **Open:** [An app's revoke leaves its recovered grants unconfirmed](app-revoke-leaves-grant-unconfirmed.md)
- **Open:** [A backup was useless without the cluster's directory](backup-lacks-directory-and-rings.md)
- **Open:** [A hold from a gap can fall on the former owner of a number](gaps-hold-meets-former-owner.md)
- **Open:** [A ticket from a recovery's gap could count as revoked](lost-ticket-can-count-as-revoked.md)
- **Open:** [A recovery missed some holds](recovery-misses-some-holds.md)
- [A store stayed erased after a partition with revoked rows was attached](attached-partition-is-not-noticed.md)
- [A bundle from just after a restore did not name it](bundle-hides-fresh-restore.md)
- [A case's list was called exact after a restore or a recovery](cases-list-is-called-exact-after-a-gap.md)
- [A Consent that was deleted in a recovery's gap kept a withdrawn grant live](deleted-consent-outlives-withdrawal.md)
- [A receipt from the first gap was not applied after a second recovery](first-gaps-receipt-is-not-applied.md)
- [A recovery lost a hold on a grant that was revoked in its gap](gap-hold-lost-on-revoked-grant.md)
- [A ticket from a recovery's gap jammed a guarded cache's entry](gap-ticket-jams-guarded-cache.md)
- [A recovery lost a hold whose grant was also revoked](gaps-hold-beside-revoke-is-lost.md)
- [A restored backup is outside the log](new-disk-crashes-after-restore.md)
- [A restored node refuses a new token key](new-token-key-stops-restored-nodes.md)
- [An older hold hid a hold from the gap](older-hold-hides-gaps-hold.md)
- [Proofs left out a recovery's gap](proofs-omit-recoverys-gap.md)
- [A receipt hid an app's bar from a host's table](receipt-hides-apps-hold-from-table.md)
- [A recovered grant that had run out of holds outlived a doubted end](recovered-grant-runs-out-of-holds.md)
- [A recovery after a restore revoked valid grants](recovery-after-restore-revokes-valid-grants.md)
- [A recovery reset an enrolled host's configuration](recovery-resets-enrolled-host.md)
- [A recovery's hold was denied](recoverys-hold-is-denied.md)
- [Cached values from before a restore failed every request](restore-breaks-cached-methods.md)
- [Consents gave a breached app its grants back after a restore](restore-brings-grants-back.md)
- [After a restore, answers stated as fact what the missing history may hide](restore-gap-stated-as-fact.md)
- [No key can be added after a restore](restore-refuses-new-keys.md)
- [Backfill is silent about rows from before a restore](restore-strands-rows.md)
- [A restore or a recovery brought sign-ins back](restore-undoes-bar-of-pool.md)
- [A restore undid a Consent's denial, and a portal's earlier end](restore-undoes-consents-revoke.md)
- [A corrected export held nothing for a break in the first of two gaps](second-confirm-misses-first-gap.md)
- [A second recovery refused the hosts' files](second-recovery-refuses-hosts-tables.md)
- [A short Consent ended a grant that a recovery had confirmed](short-consent-ends-confirmed-grant.md)
- [A grant's ending left out a recovery's gap](ending-omits-the-gap.md)
- [An enrolled host was stuck after a restore, with no reason given](enrolled-host-is-stuck-after-restore.md)
- [Evidence passed over a lift in silence](evidence-passes-over-lift-in-silence.md)
- **Open:** [A recovery loses the extensions of its gap](recovery-loses-extensions.md)
- [A recovery revoked a grant that its gap had extended](recovery-revokes-extended-grant.md)
- **Open:** [A recovery took an epoch back](recovery-takes-epoch-back.md)
- [A recovery's hold, and a hold that a gap lost, were never closed for a reader](recoverys-hold-is-never-closed.md)
- [After a restore, a report said that all stores had erased](restore-forgets-store-and-says-all-erased.md)
- [A bar came back from evidence as a plain hold](restored-bar-is-only-a-hold.md)
- [A restore dropped a survivor's last settings in silence](survivor-restore-drops-settings-in-silence.md)
- **Open:** [A store stays erased after a restore that its purger does not notice](unnoticed-restore-stays-erased.md)

## An earlier release was forgotten

- **Open:** [A doubt from before the declaration was forgotten](doubt-is-not-held-before-upgrade.md)
- **Open:** [An upgraded follower cannot go back, and refuses calls](upgraded-follower-cannot-go-back.md), as `upgrade-cannot-be-undone`
- [A confirmation that was repeated after an upgrade undid an extension](confirm-after-upgrade-undoes-extension.md)
- [An old caller cannot close a connector's hold on upgraded nodes](old-caller-cannot-grant-after-connector-hold.md)
- [Entries of an older leader were applied in a new way](old-entries-replay-differently.md)
- [An older `protect.sql` purged a table that was to be kept](old-script-purges-kept-table.md)
- [An older topic takes readable jobs by default](older-topic-stays-unencrypted.md)
- [A restore dropped the receipts of a survivor that ran 0.4.0](restore-drops-old-survivors-receipts.md)
- [After a rollback by `restore`, the next upgrade refuses the node's own log](upgrade-after-rollback-is-refused.md)
- [A revoke file from 0.4.0 acted again after the upgrade](upgrade-repeats-bulk-revoke.md)
- [The new `protect.sql` took running 0.4.0 components off their tables](upgrade-takes-old-components-off-tables.md)
- [An upgraded table kept its revoked rows, and nothing said so twice](upgraded-table-is-not-purged.md)
- [Wrong clocks ended grants early until the fleet was declared upgraded](wrong-clocks-end-grants-before-upgrade.md)
- **Open:** [Going back by a backup started no node](going-back-starts-no-node.md)
- [A trust of an issuer that had no key could come late](keyless-issuer-change-can-come-late.md)
- [The lead bounced during an upgrade](lead-bounces-during-upgrade.md)
- [A caller of 0.5.1 never renews a confined token](older-client-never-renews-confined-token.md)
- [An upgraded node showed a lifted hold as open](upgraded-node-shows-lifted-hold-as-open.md)

## There was a way round the check

- **Open:** [A library's cache serves revoked data](library-cache-serves-revoked.md)
- [A buffer over an asynchronous channel passed the gate](async-stream-passes-gate.md)
- [Auto_explain logs parameters](auto-explain-logs-parameters.md)
- [A cached entity that did not map its tickets outlived a revoke](cached-entity-without-tickets-is-served.md)
- [A cached formula served another row's revoked value](cached-formula-serves-revoked.md)
- [A call's cascade is not checked](call-cascades-unchecked.md)
- [A cheap function copies the rows that it rejects](cheap-condition-copies-rows.md)
- [A function ran on a revoked value](derive-runs-on-revoked-value.md)
- [A detached partition was never purged](detached-partition-is-never-purged.md)
- [A plain table's foreign key finds revoked rows](foreign-key-sees-revoked-rows.md)
- [A guard with no gate, and permits on a caller's word](guard-without-gate.md)
- [A call that no name shows keeps a revoked value](hidden-call-keeps-revoked-value.md)
- [An insert could pass its values to setval or to another server](insert-trigger-calls-another-server.md)
- [`KafkaTemplate.receive` served a revoked record](kafka-template-receive-serves-revoked.md)
- [A large object outlives its row](large-object-read-after-receipt.md)
- [A large object outlived the purge](lob-outlives-purge.md)
- [Logs and declared destinations take writes from revoked work](logs-pass-after-revoke.md)
- [A parallel `LongStream` lost its unit's tickets](long-stream-loses-permit.md)
- [A mapped file takes writes at any time](mapped-write-passes.md)
- [A rebuilt table is left unprotected](migration-swap-serves-revoked.md)
- [MyBatis's cache served revoked rows](mybatis-cache-serves-revoked.md)
- [A transaction that is begun in SQL commits a revoked row](plain-begin-commits-after-receipt.md)
- [A plain connection commits after the receipt](plain-commit-after-receipt.md)
- [A COMMIT in a prepared statement's batch is not checked](plain-prepared-batch-commits-after-receipt.md)
- [A copy in a table without tickets outlives the revoke](plain-table-copy.md)
- [Some writes on a plain connection got no checked commit](plain-write-gets-no-window.md)
- [A list of values hides a call](plan-hides-volatile-call.md)
- [Put hands a revoked row to a trigger](put-hands-revoked-row-to-trigger.md)
- [Put keeps a revoked value in a new column](put-keeps-revoked-value-in-new-column.md)
- [A Python notice handler was given a revoked row's value](python-notice-gives-revoked-value.md)
- [Python quotes a revoked value](python-select-quotes-revoked-value.md)
- [A range cut a revoked ticket off its line](range-request-serves-revoked-line.md)
- [A result counts revoked rows](result-set-counts-revoked-rows.md)
- [A request with no reader got a session and a stream](revoked-reader-gets-session-and-stream.md)
- [Revoked rows stayed in dumps and replicas unless a purger was started](revoked-rows-stay-unless-purged.md)
- [Links led past the sidecar](sidecar-loses-host-header.md)
- [A purge or a cascade copies revoked rows](triggers-copy-rows-after-receipt.md)
- [The second of two statements streams past the check](two-statements-stream-revoked-rows.md)
- [A unit of work's write reached a child that no revoke ends](unit-writes-to-outside-child.md)
- [A record with no value carried data in its headers unchecked](valueless-record-leaks-headers.md)
- [A zip entry's channel was not followed](zip-channel-lands-after-receipt.md)
- [A lift undid an end date](lift-undoes-end-date.md)

## Bytes outlived their permit

- **Open:** [A log's line arrived after the receipt](log-line-lands-after-receipt.md)
- **Open:** [A proxy delivers a download after its receipt](proxy-delivers-after-receipt.md)
- **Open:** [A library's buffer sends one patient's bytes with the next's](refused-bytes-leave-with-next-patient.md)
- **Open:** [A write to a remote store lands after the receipt](remote-write-lands-after-receipt.md)
- **Open:** [A sender that cannot die outlives its watchdog](stuck-sender-outlives-its-watchdog.md)
- **Open:** [A Unix socket's bytes are read after the receipt](unix-socket-is-read-after-receipt.md)
- [A transaction commits under a key that has been destroyed](batch-commits-under-destroyed-key.md)
- [A begun permit closed without a flush](begun-permit-leaves-bytes-behind.md)
- [A kept line of a log landed after its receipt](buffered-line-lands-after-receipt.md)
- [A killed child's socket went on sending](childs-socket-drains-after-receipt.md)
- [A chunked upload kept a record](chunked-upload-sends-after-receipt.md)
- [A COPY that began outside an effect committed a revoked patient's rows](copy-begun-outside-effect-commits-revoked-rows.md)
- [A child that has exited leaves bytes in a socket](exited-childs-socket-drains.md)
- [Bytes of a failed flush left later](failed-flush-lands-after-receipt.md)
- [A paused child wrote after the receipt](frozen-child-writes-after-receipt.md)
- [Gzip over a sink kept a record](gzip-over-sink-lands-after-receipt.md)
- [The JDK's `HttpServer` sent a chunk after its receipt](http-server-sends-after-receipt.md)
- [A call that no rollback undoes could come after the receipt](lasting-call-lands-after-receipt.md)
- [A spare copy can come after the census that missed its job](late-copy-escapes-census.md)
- [An application's own stream hid the buffer above it](pass-through-stream-hides-buffer.md)
- [A plain commit that waits for a standby can appear after the receipt](plain-commit-appears-after-standby-wait.md)
- [On a plain connection, a commit lands after the receipt](plain-commit-lands-late.md)
- [On a plain connection, a statement that commits itself lands after the receipt](plain-statement-lands-late.md)
- [An effect's queued line arrived after the receipt](queued-line-of-effect-lands-late.md)
- [A revoked value outlasts the rollback of a first run](setval-keeps-revoked-value.md)
- [A record left under another job's ticket](shared-buffer-sends-after-receipt.md)
- [A shared writer hid a patient from an output that sends later](shared-writer-hides-writer-from-zip.md)
- [Confirmed bytes were dropped from a closed socket](socket-bytes-dropped-at-exit.md)
- [A spare copy lands after its receipt](spare-copy-lands-after-receipt.md)
- [The child of a component that cannot die wrote after the receipt](stuck-component-keeps-its-child.md)
- [A tee hides the file beneath a buffer](tee-to-stdout-hides-file.md)
- [An XML writer sent a revoked patient's attributes with the next patient](xml-attributes-leave-with-next-patient.md)
- [A zip entry's comment reached the file after its receipt](zip-comment-lands-after-receipt.md)
- [The manual's settings for nginx delivered after the receipt](manuals-nginx-delivers-after-receipt.md)
- [A spare copy did not check its topic's timestamp rule](spare-copy-skips-timestamp-rule.md)

## Tickets did not follow the data

- [A request did not hear of its task's task](nested-task-is-lost-to-its-request.md)
- [A refused task's future never completed behind a wrapping executor](wrapped-future-never-completes.md)
- **Open:** [A task that a library wraps had no permit](wrapped-task-is-refused.md)
- [A task from `Executors.callable` had no permit](adapted-task-is-refused.md)
- [An asynchronous method had no tickets on an executor that is no bean](async-method-loses-tickets.md)
- [A bare effect got a row that it did not name, and wrote it after the receipt](bare-effect-writes-revoked-row.md)
- [A bare effect got any row from a task that another thread gave to Spring's executor](bare-effects-delayed-task-reads-any-row.md)
- [A bare effect's late task could leave a read to a second task](bare-effects-second-task-reads-any-row.md)
- [Spring Batch stored a revoked value in a failure's message](batch-failure-stores-revoked-value.md)
- [One patient's revoke deleted the rows of 49 others](bulk-update-ties-rows-to-one-patient.md)
- [A cached value of the reader's own had no ticket](cache-drops-ticket-of-readers-own-value.md)
- [A cache's hit tied a row to another patient](cache-hit-ties-row-to-another-patient.md)
- [A cache's hit tied a row to the entry's first reader](cache-hit-ties-row-to-first-reader.md)
- [Text that was cached before its flush had no tickets](cache-keeps-unflushed-text-without-tickets.md)
- [A cached result held an argument's data without its ticket](cached-argument-drops-ticket.md)
- [A cached entity served a child that was added to it](cached-entity-serves-added-child.md)
- [A cached entity served a revoked relation](cached-entity-serves-revoked-relation.md)
- [A cached result lacked the ticket of a relation that was already loaded](cached-method-misses-loaded-relation.md)
- [A cron job's runs inherited each other's tickets](cron-inherits-tickets.md)
- [A dead letter quoted another patient](dead-letter-quotes-another-patient.md)
- [A key with a default outlives its grant](defaulted-key-outlives-its-grant.md)
- [`deriveFrom` missed the job's ticket](derive-from-misses-jobs-ticket.md)
- [A download to a file was refused inside an effect](download-to-file-is-refused.md)
- [A result that came before its handler returned had no tickets](early-async-result-loses-tickets.md)
- [A filter sent a part of an export after its revoke](etag-filter-sends-revoked-export.md)
- [An exception's fields took a patient's values to an error handler](exceptions-flag-reaches-handler.md)
- [A file was named for a revoked reader](export-finishes-for-revoked-reader.md)
- [An export sent an earlier part's revoked entity](export-serves-entity-of-ended-part.md)
- [An export served a revoked row from the persistence context](export-serves-revoked-parent-from-context.md)
- [An expression is put down to another column](expression-put-down-to-another-column.md)
- [A history trigger unsettles an upsert's tickets](history-trigger-unsettles-upsert-tickets.md)
- [A work with no tickets gave its row those of a stage that had run in it](host-row-takes-visitors-ticket.md)
- [A call that completed nothing gave a shared future its tickets](idle-complete-taints-shared-future.md)
- [A dead letter carries another grant's data if an interceptor made its value](intercepted-job-carries-revoked-row.md)
- [A child gained its parent's ticket although it had stated its own](join-column-overrides-carry.md)
- [A value that was taken from a future had no tickets](joined-future-loses-tickets.md)
- [A detached entity kept another patient's text under its old ticket](jpa-detached-entity-drops-ticket.md)
- [A record with copied headers lacked the tickets of what was read](kafka-copied-headers-lose-tickets.md)
- [A Kafka reply lost its tickets](kafka-reply-loses-its-tickets.md)
- [A foreign key's action fails, or gives a row another patient's ticket](key-action-needs-a-ticket.md)
- [A later part copied an earlier part's row without its ticket](later-part-copies-earlier-parts-row.md)
- [A later part posted a parent that had been revoked](later-part-posts-revoked-parent.md)
- [A row that a part had loaded gained another patient's ticket](left-over-row-gains-unrelated-ticket.md)
- [A header function put another grant's value in a dead letter](letter-header-quotes-patient.md)
- [A listener's bulk update tied every patient's rows to its job](listeners-bulk-update-adds-its-ticket.md)
- [A read in a listener's parallel stream lost its tickets](listeners-parallel-read-drops-tickets.md)
- [A deletion marker's dead letter quoted a row](markers-dead-letter-quotes-patient.md)
- [Tasks lost their permit](otel-task-loses-permit.md)
- [A cached answer of the application's own client outlived its reader](own-clients-answer-outlives-its-reader.md)
- [An effect inside a work wrote a revoked row after its receipt](own-effect-writes-revoked-row.md)
- [A part's change in the application's own EntityManager lost its ticket](own-entity-manager-drops-parts-ticket.md)
- [An error handler stored an exception that quoted another grant's row](own-error-handler-quotes-another-grant.md)
- [The rows of a task on a plain executor gathered other patients' tickets](plain-tasks-rows-gather-tickets.md)
- [A queued task runs in another request's work](queued-task-runs-in-anothers-work.md)
- [What a reader writes into a stored row outlives its grant](readers-own-data-outlives-its-grant.md)
- [A dead letter quoted a row of another grant](record-letter-quotes-revoked-row.md)
- [A recoverer stored an exception that quoted another grant's row](recoverer-quotes-another-grant.md)
- [A retry carries another grant's data](retry-topic-carries-revoked-row.md)
- [A second save removed the job's ticket](second-save-removes-jobs-ticket.md)
- [A reader's own stored row was not a source](summary-outlives-the-app-that-asked-for-it.md)
- [A task in `Ticketed.use` had no permit](task-in-ticketed-use-is-lost.md)
- [A listener's task wrote a revoked row after its receipt](task-writes-revoked-row-after-receipt.md)
- [A request did not hear of its task's effects](tasks-effect-is-lost-to-its-request.md)
- [What a listener's task read was missing from its rows and records](tasks-send-lacks-what-it-read.md)
- [A trigger keeps an overwritten value under the new tickets](trigger-relabels-replaced-row.md)
- [An upsert's RETURNING copies a row](upsert-returning-copies-row-without-tickets.md)
- [A shared cache stored an encrypted field that could never be opened](valkey-cache-breaks-encrypted-entity.md)
- [A task on the scheduler for virtual threads had no tickets](virtual-scheduler-loses-tickets.md)
- [Parts of one transaction saved each other's tickets](work-in-transaction-saves-wrong-tickets.md)
- [A job gained the ticket of a stage that its sender had set off](completers-job-dies-with-other-patient.md)
- [A future that a task returned lost its completer's tickets](composed-future-loses-completers-tickets.md)
- [A later effect omitted the ticket of an earlier one's value](later-effect-omits-earlier-ticket.md)
- [A task did not hear of what its own task had read](outer-task-misses-inner-tasks-read.md)
- [A response outlived what the stage of its task had read](response-outlives-stage-of-its-task.md)
- [The result of another work's task had no tickets](shared-task-result-loses-its-tickets.md)
- [A stage filled a cache without its own work's tickets](stage-caches-without-its-tickets.md)
- [A stage tied a row to its reader](stage-ties-row-to-its-reader.md)
- [A plain task's row lacked the ticket of an earlier effect](task-drops-ticket-of-earlier-effect.md)
- [A write outlived the ticket of an earlier effect](write-outlives-earlier-effect.md)
- [An effect's stage missed the tickets of its value](effects-stage-misses-its-values-tickets.md)
- [A plain task's part missed what its own task had fetched](workers-part-misses-its-tasks-effect.md)

## One patient's refusal damaged what others shared

- [Closing the guard during a job dropped others' bytes](close-with-open-job-drops-queue.md)
- [Forked children lost records of their parent's export](forked-writers-lose-export-records.md)
- [A writer over a guarded file lost order and split characters](guarded-file-reorders-writer.md)
- [A guarded file tore records over 64 KiB](guarded-file-tears-large-record.md)
- [Another patient's revoke was called the job's own](others-revoke-calls-valid-job-revoked.md)
- [A unit's revoke damaged a shared gzip stream over a tee](revoke-damages-gzip-over-tee.md)
- [A revoke damaged a gzip stream that jobs shared over a socket](revoke-damages-shared-gzip.md)
- [One writer's revoke emptied a shared zip file system](revoke-empties-shared-zip.md)
- [A revoked job's write failed others over a guarded file](revoke-fails-others-on-guarded-file.md)
- [One revoke garbled a shared cipher or object stream](revoke-garbles-shared-cipher.md)
- [A revoked job took another's line with it](shared-writer-drops-valid-record.md)
- [A buffer over a tee mixed the jobs' pieces in a guarded file](tee-over-guarded-file-mixes-jobs.md)
- [A unit's revoke damaged a shared gzip stream over a sink](unit-revoke-breaks-shared-gzip.md)

## A failure passed for success

- [A node said that it had dropped an era which it still had](put-off-drop-is-logged-as-done.md)
- [A buffered socket sink's close hid a reset](buffered-sink-close-hides-reset.md)
- [An error that a function caught told of a held row](caught-error-tells-of-held-row.md)
- [Jobs succeeded on a closed channel](closed-channel-confirms-lost-writes.md)
- [A commit that returned had rolled back](commit-of-large-read-rolls-back.md)
- [A crashed service's download looked whole](crashed-service-download-looks-whole.md)
- [A download that is not NDJSON left a patient out without saying so](csv-download-omits-in-silence.md)
- [Half an export looked whole](cut-export-looks-whole.md)
- [The proxy took a cut gzip header for the end of the body](cut-gzip-header-looks-whole.md)
- [A cut transfer looked whole](cut-transfer-looks-whole.md)
- [The driver's error leaves a run unchecked](driver-error-leaves-copy-unchecked.md)
- [A failed job left half a record](failed-job-leaves-half-record.md)
- [A begun permit swallowed its only flush](full-disk-confirms-lost-writes.md)
- [The gateway did not tell an app to replace its token](gateway-resets-on-foreign-ticket.md)
- [A permit under a hold was stored and never granted](hapi-permit-under-hold-gets-no-grant.md)
- [HAPI took a denial with no warning while access stayed live](hapi-takes-denial-in-silence.md)
- [Two leads about unused consents in Keycloak](keycloak-import-and-directory-leave-grants-live.md)
- [A command whose output was lost exited with 0](lost-output-exits-zero.md)
- [A reset connection passed for a drained one](paused-sink-confirms-dropped-bytes.md)
- [A plain commit returns although no standby has it](plain-commit-returns-unreplicated.md)
- [A printer swallowed a sink's refusal](printed-record-lost-in-outage.md)
- [Python commits after a refused write](python-commits-after-refused-write.md)
- [A refused Python write left a part](python-refused-write-leaves-part.md)
- [A run that failed took its warnings with it](rerun-drops-denial-warnings.md)
- [A sidecar's stop killed an idle Python worker](sidecar-stop-kills-idle-python-worker.md)
- [A refusal at exit was silent](silent-refusal-at-exit.md)
- [A node whose history has stopped gives a final error](stopped-history-answers-500.md)
- [A takeover during a broker's restart skips the copies](takeover-in-broker-restart-skips-copies.md)
- [A TLS socket's close hid dropped bytes](tls-close-hides-drop.md)
- [A unit's refused write left no trace](unit-refusal-leaves-no-trace.md)
- [Another cluster's pool passed for withdrawn](foreign-pools-id-passes-for-withdrawn.md)
- [A refused `COPY` had already deleted its rows](refused-copy-deletes-its-rows.md)
- [`keyring retire` at another cluster passed for done](retire-at-other-cluster-passes-for-done.md)
- [The transmitter started with another certificate's key](transmitter-starts-with-wrong-key.md)

## A wait had no limit, or watched the wrong thing

- [A backup hung if its node was missing from `client.json`](backup-of-unlisted-node-hangs.md)
- [A bulk revoke failed on a slow uplink](bulk-revoke-fails-on-slow-uplink.md)
- [`fenceline bundle` gave up on nodes that were still making the bundle](bundle-gives-up-on-busy-nodes.md)
- [A client behind a balancer stayed on a node that was cut off](client-stays-on-cut-off-node.md)
- [A purger that was cut off stopped every writer of its table](cut-off-purger-blocks-all-writers.md)
- [A purger that was cut off in its scan blocked every migration of that table](cut-off-sweep-blocks-migrations.md)
- [A dead broker stopped sends that had a new leader](dead-broker-stops-sends.md)
- [A leader that could not be dialled stayed for 2 s](dead-links-keep-the-lead-longer.md)
- [A distant node cannot be added](distant-node-cannot-join.md)
- [One failed write stopped a host's evidence for a minute](evidence-stops-for-a-minute.md)
- [A failed node did not exit while nobody read its output](failed-node-hangs-on-blocked-output.md)
- [A census that is far from its brokers always fails](far-census-always-fails.md)
- [Effects that filled the guard waited for their tasks for ever](full-guard-deadlocks-tasks.md)
- [The guard's flush deadlocked with a program's own lock](gzip-flush-deadlocks.md)
- [One transaction that stayed open stopped HAPI's outbox](half-open-commit-stops-outbox.md)
- [A task that its effect joins waited for the next agent](hand-off-stalls-agents-stop.md)
- [A hung archive mount holds up revokes, and is not reported](hung-archive-stops-revoke-replies.md)
- [Deleting an app deadlocked with a Yes](keycloak-app-deletion-deadlocks.md)
- [A CIBA poll waited for its own lock](keycloak-poll-waits-for-itself.md)
- [With the log away, a withdrawal waited for each scope and was then confirmed](keycloak-withdrawal-waits-per-scope.md)
- [A revoke that was accepted late got no receipt, and slow hosts got the blame](late-acceptance-loses-its-receipt.md)
- [The lead returned to a node that was still replaying](lead-returns-to-replaying-node.md)
- [One lost or hung file of the archive stops every backup](lost-archive-file-stops-backups.md)
- [One lost DNS packet costs a host its lease](lost-dns-answer-costs-lease.md)
- [Eight lost answers from LDAP stopped all new consents](lost-ldap-answers-stop-consents-for-good.md)
- [Receipts were late after the loss of a region](lost-region-delays-receipts.md)
- [A migration waited for as long as autovacuum worked](migration-waits-for-autovacuum.md)
- [An outage stopped a listener with retry topics](outage-stops-retryable-listener.md)
- [An outage stopped for good a listener that bounds its tasks](outage-wedges-unguarded-listener.md)
- [OkHttp waited for the answer to a refused request](refused-request-waits-for-timeout.md)
- [A refused resume blocked a thread of the service](refused-resume-blocks-the-service.md)
- [A removal beside a stalled disk stops the log](remove-beside-stalled-disk-stops-log.md)
- [`restore` never ends if an archive directory hangs](restore-hangs-on-silent-archive.md)
- [A name's second address was never tried](second-address-is-never-tried.md)
- [Two services each waited for the other's purge](services-refuse-each-other-after-a-day-off.md)
- [A silent directory held up a withdrawal without end](silent-ldap-holds-withdrawal.md)
- [A leader whose threads for reads had stopped kept every lookup waiting](slow-reads-keep-the-lead.md)
- [A valid commit fails after a short stall](stall-fails-valid-commit.md)
- [A leader that is blocked in a read keeps the lead](stalled-disk-keeps-the-lead.md)
- [A follower that cannot keep up stays ready](stalled-follower-stays-ready.md)
- [A leader whose read for a revoke hangs keeps the lead](stalled-revoke-keeps-the-lead.md)
- [Sweeps kept a migration from its table](sweeps-starve-migration.md)
- [A leader that cannot be dialled keeps the lead](unreachable-leader-keeps-the-lead.md)
- [A long transaction made protect.sql hold up all other statements](upgrade-holds-up-statements.md)
- [The upgrade deadlocks with readers](upgrade-stalls-python.md)
- [An agent stayed on a node that was cut off](agent-stays-on-cut-off-node.md)
- [Dead ends stopped all work while the time was in doubt](dead-ends-in-doubt-stop-all-work.md)
- [A host half a second away got no lease](host-half-a-second-behind-gets-no-lease.md)
- [Paused feeders cost far hosts their leases](paused-feeders-cost-far-hosts-their-leases.md)
- [A plain write could outlast its note](plain-write-outlasts-its-note.md)
- [The ends of a revoked app stopped all work](revoked-apps-ends-stop-all-work.md)
- [A slow host hid the others, even once it was set aside](set-aside-host-still-delays-receipts.md)
- [A closing guard withheld a short job's only line](short-jobs-line-is-withheld.md)
- [Slow feeders cost every lease](slow-feeders-cost-every-lease.md)
- [An address that accepted connections and served nothing won every dial](deaf-address-wins-every-dial.md)
- [A delay at one node, or of the log, moved a whole fleet at once](late-leases-move-a-whole-fleet.md)
- **Open:** [A leader on a slow machine keeps the lead](slow-leader-keeps-the-lead.md)

## A resource had no limit, or no shares

- **Open:** [Apps are never freed](apps-are-never-freed.md)
- **Open:** [Busy callers slow the others down](busy-callers-slow-others.md)
- [A storm holds up new grants](storm-holds-up-new-grants.md)
- **Open:** [A start of the whole log stalls](cold-start-stalls.md), as `unexplained-stalls`
- **Open:** [A host whose feeders fail can lose its lease before it dials the log](feeders-faults-cost-leases.md)
- **Open:** [Heavy requests and very large fleets cost leases](heavy-load-costs-leases.md)
- **Open:** [A mass of end dates pauses work, and lookups lag behind hosts](mass-of-ends-pauses-work.md)
- **Open:** [A new owner reads everything since the first kept job](new-owner-rereads-since-kept-job.md)
- **Open:** [A listener's tasks filled the guard, and refused each other's commits](tasks-crowd-each-other-out.md)
- **Limit:** [A new leader is slow at first](new-leader-is-cold.md)
- **Limit:** [A patient's history stops after 10,000 revokes](old-endings-are-slow.md)
- [A busy agent outgrows its 128 MB](agent-outgrows-its-memory.md)
- [A backlog stays on the connections that were open when it was sent](backlog-waits-for-the-first-spare.md)
- [A bulk revoke at full speed has grants refused](bulk-revoke-refuses-grants.md)
- [A burst of new connections silenced the local API](burst-stalls-local-api.md)
- [A cipher kept more than was tracked](cipher-keeps-more-than-tracked.md)
- [Any client could keep all of a sidecar's sessions](client-locks-others-out-of-sidecar.md)
- [A cold log on saturated cores stopped accepting](cold-log-falls-behind.md)
- [A confined token used up a patient's grants for all apps](confined-token-uses-up-a-patient.md)
- [The records of credentials fill up for good](credential-records-fill-up.md)
- [The search for a child's descendants can outlast the abort](crowded-host-kills-component.md)
- [Disks filled with no warning](disk-fills-without-warning.md)
- [A mass of ends on a slow network costs leases](ends-cost-leases.md)
- [An export failed on rows of many tickets](export-fails-on-rows-of-many-tickets.md)
- [Healthy components are killed as their first jobs arrive](first-jobs-get-components-killed.md)
- [A growing fleet used up the nodes' open files](fleet-outgrows-open-files.md)
- [A fleet's links start over thousands of times a second, with no fault](fleet-starts-over-with-no-fault.md)
- [An open path could not be longer than 1 MiB](gateway-refuses-large-metadata.md)
- [A Go worker's burst locked others out, and a silent sidecar hung it](go-worker-takes-all-sessions.md)
- [One patient's history holds every query thread](history-pins-queries.md)
- [A long file export ended the sidecar](large-export-ends-sidecar.md)
- [Finishing a large export holds every receipt](large-export-holds-every-receipt.md)
- [A caller's unclosed connections stop a node](leaked-connections-stop-the-node.md)
- [One patient's limit of holds stopped `recover confirm`](limit-of-holds-stops-recover-confirm.md)
- [Loads within the stated limits ended the sidecar](load-within-limits-ends-sidecar.md)
- [Long scopes that ended together stopped every node](long-scopes-ending-together-kill-every-node.md)
- [One app could use up a patient's limits](one-app-uses-up-a-patient.md)
- [One busy revoker shut out everyone's grants](one-revoker-shuts-out-all-grants.md)
- [One token can use up a kind of request](one-token-uses-up-a-kind.md)
- [One token could use up all apps for good](one-token-uses-up-all-apps.md)
- [Large responses starved all others](pages-starve-others.md)
- [A plain commit of over 8,192 tickets always fails](plain-commit-counts-tickets-twice.md)
- [Quiet streams crashed the sidecar](quiet-streams-crash-sidecar.md)
- [A refused upload kept all of the sidecar's room](refused-upload-takes-all-room.md)
- [A long relay of tasks lost its job](relay-of-tasks-loses-its-job.md)
- [Anyone's revoke killed a large job that was printing](strangers-revoke-kills-printing-job.md)
- [One auditor's summaries held up all proofs](summaries-starve-proofs.md)
- [A node makes two bundles at once](two-bundles-at-once.md)
- [A shared cache failed if its key was an entity](valkey-cache-fails-on-entity-key.md)
- [Withdrawals fill the settings for good](withdrawals-fill-up.md)
- [A confined token used up a patient's holds](confined-token-uses-up-a-patients-holds.md)
- [One client trailed the peak at long delays](grants-trail-at-long-delays.md)
- [Lifting many holds stopped the log](lifting-holds-stops-the-log.md)
- [Listing holds unseated the leader](listing-holds-unseats-the-leader.md)
- [A new leader renewed a token's allowance of apps](new-leader-renews-the-apps-quota.md)
- [Nothing warned when the inodes ran out](no-warning-when-inodes-run-out.md)
- [One reader of the stream killed the log](one-reader-of-stream-kills-the-log.md)
- [A history of wide positions was slow to read](wide-history-reads-slowly.md)
- **Open:** [Ended grants fill a patient's row for good](ended-grants-fill-a-patient.md)
- [A feeder's full link cost its hosts their leases](full-link-costs-a-feeders-leases.md)
- [A site with one busy node came back slowly from a cut-off](one-node-returns-its-site-slowly.md)
- **Open:** [A mass of receipts holds up acceptances](receipts-hold-up-acceptances.md)
- [Callers without a token could hold up every sign-in](strangers-hold-up-sign-ins.md)

## An answer said more, or less, than was known

- **Open:** [A receipt does not list what a component has declared](receipt-omits-declarations.md)
- **Limit:** [Receipts did not name open work exactly](catch-up-names-work-in-every-receipt.md)
- [One absent component is said to be two](absent-component-counts-twice.md)
- [Small faults of restore and of the log of administration](admin-requests-go-unlogged.md)
- [One patient's grants stayed under another's name](answer-stays-under-another-name.md)
- [A revoke over HTTP that ended a grant named no similar one](api-revoke-misses-similar-grant.md)
- [A follower's trouble with the archive is not shown](archive-hides-follower-trouble.md)
- [The console gave a repeated revoke's time as the grant's end](console-dates-repeated-revoke.md)
- [The console called an old receipt fully guarded](console-forgets-weak-guards.md)
- [The console said "Healthy" while a credential was about to end](console-healthy-while-credentials-end.md)
- [The console gave wrong times and reasons for lost access](console-misdates-lost-access.md)
- [The console misstated recoveries and holds](console-misstates-recoveries-and-holds.md)
- [The console offered a lift that would be refused](console-offers-forbidden-lift.md)
- [A skipped page, a message on the wrong receipt, and an end date shown as a revoke](console-slips.md)
- [A damaged copy of the backup stops its node, and names no remedy](damaged-restored-ledger-names-no-remedy.md)
- [An evicted host passes for one that was heard](evicted-host-passes-for-heard.md)
- [A frozen component's silence was put down to its host](frozen-component-blames-host.md)
- [`grant --file` did not name the hold over a live grant](grant-file-hides-hold.md)
- [HAPI said HELD of a grant that was live](hapi-refused-denial-is-not-held.md)
- [The alert on kills missed some, and paged for old ones](kill-alert-misses-kills.md)
- [A kill at the deadline was guessed from the time of exit](kill-is-guessed-from-the-time.md)
- ["leading" is logged before the node leads](leading-is-logged-early.md)
- [A lifted hold's receipt said that work had stopped](lifted-hold-says-work-stopped.md)
- [Four claims of the manual were not true of the code](manual-misstates-the-core.md)
- [The observing mode did not name the statements that protection will refuse](observing-misses-table-refusals.md)
- [A receipt said that nobody exported data while an observing component did](observing-receipt-says-stopped.md)
- [`verify` said too much of a case](older-erasure-report-passes-for-the-case.md)
- [A revoked scope was shown as live](other-scope-shown-as-live.md)
- [Part of a case passed for the whole](part-of-case-passes-for-whole.md)
- [A pending receipt said that a silent component had stopped](pending-receipt-says-stopped.md)
- [The proxy kept the digest of bytes that it had changed](proxy-keeps-stale-digest.md)
- [One large revoked record counted as ten](python-export-miscounts-large-record.md)
- [Python reported the wrong error for a broken constraint](python-write-reports-wrong-sql-state.md)
- [At a mass of end dates, a receipt named work on another patient's grant](receipt-names-another-patients-work.md)
- [A receipt did not name unencrypted topics](receipt-omits-plain-topics.md)
- [`revoke` exited with 0 while a declared component was absent](revoke-exits-zero-with-component-absent.md)
- [A revoke's receipt said that a hold was lifted](revokes-receipt-says-hold-was-lifted.md)
- [A roll call could name a frozen host's neighbours as silent](roll-call-blames-frozen-hosts-neighbours.md)
- [`verify --rows` refused a sound bundle](rows-call-wider-revoke-extra.md)
- [The console called a running case complete](running-case-looks-complete.md)
- [A search for a patient and an app counted another app's grant](search-credits-another-apps-grant.md)
- [A token with a short life gets no warning, and a preview raises an alarm](short-token-gets-no-warning.md)
- [A service behind a sidecar was signed as fully guarded](sidecar-passes-for-fully-guarded.md)
- [The status does not say that a host has kept its table](status-hides-foreign-table.md)
- [The status shows no trouble for a node that is not ready](status-hides-unready-node.md)
- [The manual had a reader of the stream delete a newer grant's data](stream-epoch-ends-newer-grant.md)
- [A console that could not confirm its token kept showing a receipt](unconfirmed-console-keeps-receipt.md)
- [`verify --rows` called revoked grants not revoked](verify-rows-misses-app-revoke.md)
- [A confined token's search named another app's worker](confined-search-names-other-apps-worker.md)
- [The console acted twice, and said too little](console-acts-twice.md)
- [`login` hid the issuer's reason](login-hides-issuers-reason.md)
- [A receiver of a misspelt app passed for told](misspelt-app-passes-for-told.md)
- [An election ended alerts whose cause went on](new-leader-silences-alerts.md)
- [One revoke's report passed for that of all revokes](one-revokes-report-passes-for-all.md)
- [A stock receiver's cursor passed events that it never got](only-revokes-party-misses-old-revokes.md)
- **Open:** [Revokes that the Java client gives up on raise no alert of their own](refused-revokes-raise-no-alert.md)
- [A report said erased beside a later admission](report-says-erased-beside-kept-rows.md)
- [The log held grants for a doubt that its status did not show](status-hides-doubt.md)
- [`time confirm` revoked more than it said](time-confirm-revokes-more-than-it-says.md)
- [The verifiers passed an incomplete case](verifiers-pass-incomplete-case.md)
- **Open:** [A shortened case passes as a range once its parts are renamed](renamed-parts-pass-as-a-range.md)
- [A zip file that lacked its first or last part passed for the case](zip-without-an-end-passes-for-case.md)
- [Grants that had been applied were called refused](applied-grants-were-called-refused.md)

## A rule was in one place, and not in its sibling

- [Every purge of a table with a delete trigger failed during an autovacuum](autovacuum-stops-purge.md)
- [A backup ignored the node's own copy of old history](backup-ignores-nodes-own-copy.md)
- [A bar could take a connector's case](bar-under-connectors-case-fails-batch.md)
- [`recover confirm` forgot a denial that had been closed](confirm-forgets-closed-denial.md)
- [`recover confirm` freed a grant that its export denied](confirm-frees-denied-grant.md)
- [`recover confirm` trusted an export that lacked a page](confirm-ignores-missing-page.md)
- [No node logged a confirmation](confirmation-is-not-logged.md)
- [The console's report of erasure was not held against its bundle](consoles-report-is-not-held-against-its-bundle.md)
- [One patient's hold refused another's cached value](hold-blocks-other-patients-cache-hits.md)
- [`hold revoke` exited with 0 while a grant was live](hold-revoke-exits-zero-with-grant-live.md)
- [Revoking an app's hold during a mass of ends stopped valid work](hold-revoke-in-mass-of-ends-stops-work.md)
- [An auditor's kept checkpoint failed after a rotation](kept-checkpoint-fails-after-rotation.md)
- [Deleting a user did not end the grants of lost consents](keycloak-deleted-user-keeps-lost-grant.md)
- [An effect on a plain connection stored a copy in an undeclared table](plain-connection-needs-no-declaration.md)
- [A plain consumer stored a reader's ticket](plain-consumer-stores-readers-ticket.md)
- [A recovery said that its survivor had no copy of old history](recovery-ignores-survivors-second-copy.md)
- [A recovery readmits a withdrawn log node](recovery-readmits-withdrawn-node.md)
- [A revoke under an older hold split the nodes' ledgers](revoke-under-older-hold-splits-ledgers.md)
- [A revoked row holds back a change of its parent's key](revoked-child-blocks-key-change.md)
- [A revoked row holds back a plain parent](revoked-child-blocks-plain-parent.md)
- [Retention removes a record that was set aside](set-aside-record-has-no-copy.md)
- [A Spring response gave a proxy any number of bytes](spring-response-has-no-proxy-limit.md)
- [A request did not hear of some tasks that its parallel stream gave](streams-handler-is-lost-to-its-request.md)
- [A restore dropped a bar that the survivor had](survivor-restore-drops-accepted-hold.md)
- [A missing archived file went unnamed](survivor-restore-hides-missing-archive.md)
- [A `GuardedTable` failed once after a migration](table-fails-once-after-migration.md)
- [`verify` of several files dropped its warnings](verify-of-many-drops-warnings.md)
- [A witnessed bundle did not verify once a store was declared](witnessed-bundle-fails-beside-a-store.md)
- [`RandomAccessFile.writeBytes` ignored an abort](write-bytes-ignores-abort.md)
- [Full disks kept a file from bringing an end forward](full-disks-stop-ends-in-grant-file.md)
- [An app's party was sent the id of a patient who never granted it anything](party-is-sent-a-strangers-id.md)
- [The recovered grants were read with no line in the log](recovered-grants-are-read-unlogged.md)
- [A restore locked the directory out of a running log](restore-locks-out-of-running-cluster.md)
- [A person who was signed out finished a revoke](signed-out-person-finishes-a-revoke.md)
- [A withdrawn token confirmed the time](withdrawn-token-confirms-the-time.md)
- [A confined token could read the receipt of a stranger](confined-token-reads-strangers-receipt.md)

## A fix or a rule reached too far

- **Open:** [A closed recovery puts off the revokes of ends](closed-recovery-puts-ends-off.md)
- [An absent member puts off the revokes of ends](absent-member-puts-ends-off.md)
- [`recover apply` repeated an app's revoke with a request for each grant](apply-revokes-an-app-grant-by-grant.md)
- [A put after an unfilled miss passed on no ticket](cache-put-after-miss-drops-ticket.md)
- [A removal from a cache2k cache was refused](cache2k-removal-is-refused.md)
- [A cancelled grant was still sent](cancelled-grant-is-still-sent.md)
- [Deleting a carer revoked the grant of a user whom an import had overwritten](carers-deletion-revokes-imported-consent.md)
- [A closed recovery forgot a step of the clocks](closed-recovery-forgets-clock-step.md)
- [A former period ended a confirmed grant](confirm-ends-grant-by-old-period.md)
- [A mark that had been enabled refused valid inserts](enabled-mark-refuses-valid-insert.md)
- [A busy Go worker lost its sessions](evicted-go-worker-gets-lease-expired.md)
- [A log that refused new grants kept withdrawals from taking effect](full-log-keeps-withdrawals-back.md)
- [A task that a full pool's handler queued had no permit](full-pool-drops-tasks-permit.md)
- [A Go worker kept a session that the sidecar had taken away](go-worker-keeps-ended-session.md)
- [A hold on one app made HAPI drop a patient's No to the others](hapi-opt-out-fails-for-held-app.md)
- [An interrupt waited for a socket's peer](interrupt-waits-for-peer.md)
- [A job could not delete an entity whose collection owns a join column](job-cannot-delete-parent-entity.md)
- [No consent could be given if the username is the patient](keycloak-username-as-patient-gets-503.md)
- [A withdrawal revoked a former patient's grants](keycloak-withdrawal-revokes-former-patient.md)
- [A renamed app's old grant outlived a withdrawal if its hold had been lifted](lifted-lost-grant-outlives-withdrawal.md)
- [A lift's receipt said that work had stopped](lifts-receipt-says-work-stopped.md)
- [A new file with an earlier file's rows revoked nothing](new-file-passes-for-old-one.md)
- [After an import overwrote a client, its users could withdraw nothing](overwritten-client-blocks-withdrawals.md)
- [Two fixes refused valid work](own-memory-stream-is-refused.md)
- [A parent that is protected after its child keeps its revoked rows](parent-protected-later-keeps-revoked-rows.md)
- [A rebalance refused the queued tasks of a partition that did not move](rebalance-refuses-tasks-of-kept-partition.md)
- [A repeated query read another tenant's table](repeated-read-answers-from-other-tenant.md)
- [A revoke failed a Batch reader that could skip nothing](revoke-fails-batch-that-counts-nothing.md)
- [`hold revoke` of a bar lifted it](revoke-of-a-bar-lifts-it.md)
- [One patient's write or revoke broke another's output behind a router](router-resets-other-patients-output.md)
- [A Spring Batch job could not record its failure](spring-batch-job-stays-started.md)
- [A job could not update a row that it had read](sql-update-after-read-is-refused.md)
- [A thread dump was empty](thread-dump-is-empty.md)
- [A job of an unguarded topic lost its data in a retry topic](unguarded-job-loses-data-in-retry.md)
- [A service with a routing data source no longer started](valid-wiring-no-longer-starts.md)
- [The revoke of another token's hold missed live grants](withheld-hold-revoke-exits-zero.md)
- [An insert was refused for another table's trigger](word-in-insert-is-taken-for-table.md)
- [A stored zip entry that is put back displaces a valid one](zip-put-back-overwrites-entry.md)
- [A confined token could not grant from a file](confined-token-cannot-grant-from-file.md)
- [A fix let a grant that was dated in doubt escape a refused denial](fast-node-clock-lets-denied-grant-work.md)
- [Another tenant's export revoked a replaced grant](other-tenants-export-revokes-replaced-grant.md)
- [A host that was set aside could not be drained, and passed for a stranger](set-aside-host-cannot-be-drained.md)
- [A fix let an old denial hold a newer grant](slow-host-clock-holds-newer-grant.md)
- [A storm held up another token's grants](storm-holds-up-other-tokens-grants.md)
- [A fix let a trickle of ends stop all leases](trickle-of-ends-stops-all-leases.md)
- [A worker's jobs came under its starter's later reads](worker-dies-with-its-starters-later-read.md)
- [A worker read for the request that started it](worker-reads-for-its-starter.md)
- [Two uses that the manual shows were refused](manuals-uses-were-refused.md)
- [Followers rehearsed the lead in the first seconds of a storm](rehearsal-meets-the-first-storm.md)
- **Open:** [A stage's effect stops its host's later rows](stages-effect-stops-its-host.md)

## The test was wrong

- **Open:** [Timed tests fail when they share their cores](timed-tests-share-cores.md)
- [Tests took any wait in the kernel for a write to their stalled disk](any-wait-passes-for-a-stalled-disk.md)
- [Two tests of the guard failed before they reached their fault](crowd-starves-before-its-test.md)
- [A test's server gets a port that an earlier case has declared](declared-port-is-reused-in-test.md)
- [An expected failure passes now and then, after a hand-over of the lead](expected-failure-passes-after-hand-over.md)
- [The test of an export's reminders failed when its worker was held up](export-reminder-test-races.md)
- [A test of a fenced consumer raced the lease](fenced-batch-test-races-the-lease.md)
- [One damaged file made the simulator's judge excuse every host](judge-excuses-every-host.md)
- [A killed worker was seen to exit after the bound](killed-worker-exits-late.md)
- [`RoundsTest` failed in a third of its runs](rounds-test-fails-now-and-then.md)
- [Tests took a slow sender for a full reader](slow-reader-is-not-yet-full.md)
- [The Spring storm's readers may meet no stored row](storm-reads-meet-no-row.md)
- [Detached servers starved the tests beside them](test-jobs-share-one-session.md)
- [The test kit left the write gate on for later tests](test-kit-leaves-gate-on.md)
- [Tests that skipped in silence, or could not see a dead worker](tests-skip-in-silence.md)
- [The black-box check once hung after its load](black-box-check-hung-once.md)

## The design has a price

- **Open:** [An agent that stops during a long effect holds all receipts](agent-stop-holds-receipts.md)
- **Open:** [A row is seen before it is durable](commit-visible-before-durable.md)
- **Open:** [A direct effect lands late in a paused virtual machine](direct-effect-late-in-paused-vm.md)
- **Open:** [The dump of one table has no rows](dump-of-one-table-is-empty.md)
- **Open:** [An `ENABLE` on the stored name was ignored](enable-on-stored-name-leaves-no-trace.md)
- **Open:** [A partition waits at a hole while Kafka has no controller](hole-waits-for-kafka-controller.md)
- **Open:** [A restarted Keycloak holds a grant that a portal has given](keycloak-restart-holds-confirmed-grant.md)
- **Open:** [A very large process cannot write to sockets](large-heap-cannot-send.md)
- **Open:** [The revoke of a large record breaks off a download](large-revoked-record-breaks-download.md)
- **Open:** [A valid commit fails after a wait for the lock of NOTIFY](lock-wait-fails-valid-commit.md)
- **Open:** [No backup holds a key ring](lost-ring-loses-values.md), as `backup-lacks-directory-and-rings`
- [A majority cannot elect a member that one of them has never met](majority-cannot-elect-a-newer-member.md)
- **Open:** [A reboot or a power cut beside a lost node stops the log](reboot-beside-a-loss-stops-the-log.md)
- **Open:** [A revoked job that the broker removes is not reported](removed-revoked-job-is-not-reported.md)
- **Open:** [A node that is resumed from an old image votes at once](restored-memory-skips-the-gate.md)
- **Open:** [A component that is short of processor time is killed](starved-crowd-is-killed.md)
- **Open:** [Some valid SQL fails on a protected table's name](view-refuses-valid-sql.md)
- **Open:** [Clocks that are wrong together move end dates](wrong-clocks-move-end-dates.md)
- **Limit:** [Receipts' times are false if all clocks are wrong together](all-clocks-wrong-together.md)
- **Limit:** [A receiver that freezes, or whose clock steps back, stores a write late](frozen-receiver-stores-late.md)
- **Limit:** [A paused or deaf effect gets its process killed](paused-worker-is-killed.md)
- **Limit:** [After a power cut, the log waits for a dead member](power-cut-beside-a-dead-node.md)
- **Limit:** [A starved or slow log stops the fleet](starved-or-slow-log.md)
- **Limit:** [`node trust` can lose a revoke](trust-can-lose-a-revoke.md)
- [A Python worker was killed outside any call](idle-python-worker-is-killed.md)
- [Kafka keeps a revoked record](kafka-keeps-revoked-records.md)
