# The design journal

Each file records one decision: the problem, the options with their numbers, the choice, and what failed. Entries are not updated when the code
changes, so their figures are of the commit that they name, and their class names may be [old ones](#old-names). The [manual](../docs/README.md) describes today's product.
A benchmark that was written for one decision is removed afterwards. Those that an entry names and the tree lacks can be run from commit 122e6104.
[bugs/](bugs/README.md) has a file for each bug: who found it, how it showed, its cause, its fix and its test. Its README sorts them by cause.

## Leases and safety

- [lease-protocol](lease-protocol.md): Lease renewals are log entries, and a seal uses only facts that stay true.
- [lease-length](lease-length.md): The lease stays at 3.5 s, and an abort starts 1 s before the deadline.
- [open-effects](open-effects.md): An open effect delays only the receipts of its own grants.
- [paused-workers](paused-workers.md): A worker paused inside a direct effect is still killed, as no other design was as safe.
- [ticket-tags](ticket-tags.md): A keyed tag keeps an altered ticket from working.
- [hidden-pauses](hidden-pauses.md): A receiver-enforced effect that cannot read its receiver's clock waits for the next lease.
- [crowds](crowds.md): A component aborts 16,384 open effects before its kill timer fires.
- [end-dates](end-dates.md): The log itself revokes a grant at its end, and renews no lease while that is overdue.
- [clock-jumps](clock-jumps.md): After a jump of the clocks, an end holds at the earlier of the two times, and revokes at the later. Measured time replaced that.
- [leases-and-ends](leases-and-ends.md): A renewal is void while an overdue end is not in the feed, and hosts hear of a mass before its receipts are made.
- [feedback-loops](feedback-loops.md): What does more work when the system is slow, and how soon each recovers.
- [holds](holds.md): A hold is a counter in its cell's spare bits, so cells still only rise.
- [holds-in-the-history](holds-in-the-history.md): A hold can never pass for a revoke.
- [crowds-and-locks](crowds-and-locks.md): The guard's own threads never wait behind its workers.
- [first-effects](first-effects.md): A guard rehearses before it registers, so a crowd that starts work is not killed.
- [restore](restore.md): A restore makes a new cluster and ends every grant.
- [recovery](recovery.md): A log is recovered without ending its grants. Keeping the cluster's id lost data.
- [what-no-default-closes](what-no-default-closes.md): Twelve bugs that no design ends, the two refusals that narrow them, and the attempts to break their arguments.
- [measured-time](measured-time.md): The log's time advances only by what boot clocks measured, and only an operator believes the wall clocks.
- [announced-holds](announced-holds.md): A mass of doubted ends is held at the hosts before its holds are made.
- [one-time-decides](one-time-decides.md): Ends, dates and expiry go by the majority's clock, and not by an edge of a receipt's time.
- [kinds-of-state](kinds-of-state.md): A restore and a recovery carry over each kind of state, or name it.

## The replicated log

- [raft-library](raft-library.md): SOFAJRaft's core, with our own transport, storage and election control.
- [log-transport](log-transport.md): Four connections for each peer, and timeouts that grow with the round trip.
- [lossy-links](lossy-links.md): On a slow, lossy path, frames go in pieces over the least busy of 16 connections.
- [start-gate](start-gate.md): No node trusts its own disk after a start.
- [restart-mark](restart-mark.md): A mark in memory lets a node restart beside a dead minority.
- [lineage-by-hearsay](lineage-by-hearsay.md): Confirming the restart mark of a node that one has never met.
- [judging-the-leader](judging-the-leader.md): A leader that speaks but cannot serve is told from a network that is slow everywhere.
- [losing-a-region](losing-a-region.md): What the loss of a region, or of half a leader, costs.
- [a-nodes-return](a-nodes-return.md): Retained entries, copies that resume, and a start that reads and replays little.
- [a-regions-return](a-regions-return.md): A return has no long wait in it, but one client's window can fall behind the peak.
- [small-rows](small-rows.md): A grant in about 50 bytes, and a migration that stops nothing.
- [callers-shares](callers-shares.md): A caller gets more of anything only while it holds less than is free.
- [a-modest-caller](a-modest-caller.md): It waits in the log behind others' work in flight. Two batches at a time halve that, and the goal stays missed.
- [disk-space](disk-space.md): New grants are refused once no majority has room, and the rest of the disk is for revokes.
- [diallers](diallers.md): A transfer lives while the node confirms progress, and every dialler tries all of a name's addresses.
- [reusing-numbers](reusing-numbers.md): How an ended grant's number passes on.
- [sharing-the-log](sharing-the-log.md): A share for single grants, batches bounded by time, and a record of each stall.
- [fast-failover](fast-failover.md): Followers compare their logs first, and campaign in turns.
- [quiet-log](quiet-log.md): A quiet log's cost follows its messages, and which of them were dropped.
- [follower-acknowledgements](follower-acknowledgements.md): Followers could commit by each other's word, and save no more than a leader in the middle site does.
- [cold-start](cold-start.md): A snapshot is loaded on every core, and replay keeps half of the starts above 4 s.
- [log-loops](log-loops.md): Nothing in the replicated log feeds on its own delay after a stall of 10 s.
- [cluster-time](cluster-time.md): A time is an interval on which most log nodes agree.
- [host-witnesses](host-witnesses.md): Hosts' clocks are sampled too, and disagreement widens the interval.
- [ledger-storage](ledger-storage.md): One RocksDB row for each patient, and an epoch is a sum of cells.
- [bulk-load](bulk-load.md): Batches queue at the leader, and large appends are compressed.
- [heap-growth](heap-growth.md): A node sets a soft heap limit from its number of grants.
- [starved-nodes](starved-nodes.md): What keeps a node serving when it is short of CPU.
- [damaged-disks](damaged-disks.md): Damage is found before it is copied, and the history is mended record by record from peers.
- [bare-majority](bare-majority.md): The nodes that a lost region leaves may all reboot at once.
- [ready-successor](ready-successor.md): An election takes three round trips, and followers rehearse the lead.
- [after-an-election](after-an-election.md): A new leader gets the oldest revokes first, and the hosts of a paused one leave it at once.
- [a-billion-grants](a-billion-grants.md): What grew with the size of the state, and what a start, a new host and midnight cost now.
- [limits-by-bytes](limits-by-bytes.md): What a node holds is bounded in bytes, and each kind of request is weighed.
- [a-window-that-follows-the-commit](a-window-that-follows-the-commit.md): Requests queue at the leader by caller and kind, so distance causes no refusal.
- [the-logs-processor-time](the-logs-processor-time.md): The log's CPU has no hot spot, and a long path no longer counts as a lossy one.

## The API, the client and the command

- [confined-tokens](confined-tokens.md): Whatever one class does not name is closed to a token that is confined to some apps.
- [stream-of-changes](stream-of-changes.md): Readers poll with a cursor, and share one beat and the same decoded blocks.
- [signing-in](signing-in.md): An issuer's token is exchanged once for the cluster's own, so no other request involves the issuer.
- [shared-signals](shared-signals.md): The log is each outside receiver's queue, and a hold has an event type of its own.
- [a-breach-day](a-breach-day.md): The whole day from the manual, through a failover, and what is left of it.
- [breach-day-check](breach-day-check.md): The same day by a model that had only the manual, checked against its own record of grants.
- [noticing-a-restore](noticing-a-restore.md): The log keeps a mark for each store, by which its purger tells that it was restored.
- [records-of-erasure](records-of-erasure.md): A store's row keeps its owner's statements, and only a proven report becomes a leaf.
- [http-api](http-api.md): One request reports both acceptance and completion, and bodies are strict.
- [call-streams](call-streams.md): Single calls travel as lines of one open request.
- [gathering-revokes](gathering-revokes.md): Single revokes that arrive together share one log entry.
- [linearizable-reads](linearizable-reads.md): Reads wait for a majority's heartbeats, and write nothing.
- [revoke-rates](revoke-rates.md): What limits single and batch revokes a second, and who gives way under overload.
- [receipt-bursts](receipt-bursts.md): Sending receipts is paced, so that acceptances overtake them.
- [api-memory](api-memory.md): The API limits bytes as well as requests, for each token.
- [what-a-revoke-ended](what-a-revoke-ended.md): Every revoke counts and signs the live grants that it ended.
- [patients-answer](patients-answer.md): Which revokes ended a grant is counted backwards from its epoch, so a revoke writes nothing more.
- [client-failover](client-failover.md): The client probes every node instead of waiting for timeouts.
- [withdrawals](withdrawals.md): A node confirms with the majority before it trusts a token.
- [credential-lifetimes](credential-lifetimes.md): Credentials expire and renew themselves, and no clock can lock the fleet out.
- [bulk-files](bulk-files.md): A bulk file is refused rather than guessed at, and resumes from a progress file.
- [command-start-up](command-start-up.md): The command starts from an archive of loaded classes.
- [console-truth](console-truth.md): The console draws everything from one status, and shows its age.
- [grant-status](grant-status.md): The node works out why a grant is stopped and since when, for the console and the command alike.
- [authorising-writes](authorising-writes.md): The leader authorises a write when it orders it.
- [windows-by-rate-and-delay](windows-by-rate-and-delay.md): The client's windows grow with the delay. A wider one filled the leader and cost an election.
- [joined-grants](joined-grants.md): The client joins single grants and lookups that wait.

## Receipt latency

- [receipt-latency](receipt-latency.md): The first full-size runs showed that waiting for the hosts was most of the time.
- [waking-guards](waking-guards.md): Guards were woken through one shared futex. Scanning replaced that.
- [stragglers](stragglers.md): How long to wait for the slowest guard. Scanning replaced that too.
- [tracing-rounds](tracing-rounds.md): Ten revokes a second are traced by looking at the hosts, so a slow one names its stage.
- [traced-rounds](traced-rounds.md): A full-size trace of where a receipt's time goes.
- [scanning-slots](scanning-slots.md): The agent scans slots instead of waking guards, which answer later in a roll call.
- [feeding-through-followers](feeding-through-followers.md): Followers feed any fleet of more than 16 hosts.
- [receipt-tail](receipt-tail.md): The leader also fed a host whose report was late. Feeding from two parents replaced that.
- [cheap-bursts](cheap-bursts.md): What each saving on a burst was worth, and why half the time was not reached.
- [real-bursts](real-bursts.md): A slow caller and refused grants cost a burst more than its log entries did.
- [doubts](doubts.md): Asking the hosts during the first commit was built, did not pay, and was removed.
- [commit-roofline](commit-roofline.md): The targets that the commit still misses, a pause that spoiled its tail, and what would close the gap.
- [one-loop](one-loop.md): A sleeping loop lends itself to its caller, and the fleet's answers clock the beat. The CPU in a storm nearly halved, and receipts got no quicker.
- [a-round-by-stages](a-round-by-stages.md): Where a lone revoke's 5 ms and a round's 6.6 go, what the compiler has to do with it, and why grants do not share entries.
- [three-missed-times](three-missed-times.md): Where the time goes with 200 agents, under a paused leader and at a start of the whole log.
- [one-sync](one-sync.md): How an append came to take one sync and still survive rot, and which hand-offs left the commit.
- [cached-blocks](cached-blocks.md): Where a single revoke's CPU goes, and how the peak rate was won back.
- [parents-stay-put](parents-stay-put.md): Why a healthy fleet kept starting over, and why one verdict on a slow follower remains.
- [rounds-by-answers](rounds-by-answers.md): One window paces nodes, feeders and rounds, and what is known of revokes that never completed.
- [answers-clock-the-feed](answers-clock-the-feed.md): Measured rounds replaced fixed prices, and where the gathering's time still went. One window later replaced those rounds.

## Large fleets

- [large-fleet](large-fleet.md): Log nodes feed 4,000 agents directly, with no tier in between. Feeders came later.
- [one-pacing-rule](one-pacing-rule.md): Feeds and seals drew on token buckets. Paced rounds later replaced that for feeds.
- [feed-window](feed-window.md): A window of unanswered feeds set a large fleet's rate, after a fixed rate overran the network. Paced rounds replaced it.
- [two-parents](two-parents.md): Two log nodes fed each host all the time. The second is now a backup, which feeds only a host that is late.
- [request-pacing](request-pacing.md): The leader releases light requests together, since the log nodes' packets were the bottleneck.
- [feed-roofline](feed-roofline.md): A single revoke is near its floor and a burst is not, and what each mechanism of the feed gains by itself.
- [feeders](feeders.md): A feeder multiplexes a hundred hosts over one connection, and holds no state.
- [summaries](summaries.md): A node answers for each feeder's hosts with one summary, and backups feed only the hosts that the leader names.
- [merging-feeders](merging-feeders.md): A node hands its hosts over to their feeder, feeds them as one, and reads one summary.
- [mass-return](mass-return.md): A returning fleet queues for its catch-up, and makes one handshake an agent.
- [shared-catch-up](shared-catch-up.md): Catch-ups are packed, and relays let nearby hosts share one. Feeders replaced the relays.
- [election-bursts](election-bursts.md): Agents stay with their node through an election.
- [feeding-a-site](feeding-a-site.md): Hosts are fed from their own site, distant links cost three round trips, and hosts without feeders queue at the log.
- [leases-by-any-path](leases-by-any-path.md): A host keeps its lease while any path could bring one.
- [pacing-the-gathering](pacing-the-gathering.md): Seven ways to pace rounds could not be told apart between machines.
- [a-storm-meets-a-quiet-fleet](a-storm-meets-a-quiet-fleet.md): What is cold when a storm begins, and how a node rehearses it.

## The agent and the guard

- [epoch-table](epoch-table.md): Four bytes a grant, in an encoding that shows damage. The packed table came later.
- [packed-table](packed-table.md): Seven cells in a word, packed in place under running guards.
- [host-memory](host-memory.md): The table and the slots are anonymous memory, handed out over a socket.
- [agent-restart](agent-restart.md): A standby starts first, and waits for the lock.
- [leaving-hosts](leaving-hosts.md): An agent that stops gives its lease back, and two releases can run together.
- [draining-hosts](draining-hosts.md): The drain, silent hosts, failed feeders and pools.
- [cloud-notices](cloud-notices.md): A host drains itself while its cloud announces its end.
- [slow-hosts](slow-hosts.md): A host that most receipts wait for is named, and only an operator sets it aside.
- [kernel-resets](kernel-resets.md): The kernel resets a stuck sender's sockets with no help from the JVM or the watchdog.
- [recalled-hosts](recalled-hosts.md): Its components stay in the registry for the next agent, and no receipt waits for them.
- [agent-cost](agent-cost.md): An agent pays for each wake-up, and half of them went on its guards' leases.
- [cheaper-agent](cheaper-agent.md): An agent pays for cold caches, uncompiled code and its copy on disk, and already sends one packet a round.
- [agent-memory](agent-memory.md): The agent uses the serial collector with a small young generation.
- [guard-lanes](guard-lanes.md): A busy guard gave its threads their own locks, timers and slot entries. That was removed, and came back as side lanes.
- [rolled-back-slots](rolled-back-slots.md): Every effect is counted in the kernel, which closed an early receipt at a measured price.
- [guard-cost](guard-cost.md): What a cache hit, a queued job and a commit pay for the guard, and which mechanisms earn their place.
- [deferred-output](deferred-output.md): Outputs that no flush empties remember their writers' tickets.
- [interface-timings](interface-timings.md): Each interface of 0.2.0 on small and large inputs, and three costs that were removed.
- [plain-io](plain-io.md): The guard instruments the JDK to cover ordinary I/O.
- [write-gate](write-gate.md): A gate beneath the hooks refuses every write that has no permit.
- [java-17](java-17.md): The libraries run on Java 17, and reach the kernel through jffi.
- [shared-buffers](shared-buffers.md): The guard lists who has bytes above each descriptor, and fails them all if those are lost.
- [closing-sockets](closing-sockets.md): A close waits until the peer has what effects wrote.
- [side-lanes](side-lanes.md): A contended guard's threads get a lock, a timer and a count in the kernel each.
- [large-host](large-host.md): A host's start, memory, CPU and upgrade at a billion grants.

## Integrations

- [pipeline](pipeline.md): Data carries its tickets, and each destination checks them.
- [postgres-commit](postgres-commit.md): PostgreSQL's own time limits refuse a late commit.
- [durable-reads](durable-reads.md): A reader waits for the commits that it may have seen to be durable.
- [protected-tables](protected-tables.md): A view reports the tickets that a statement meets, and the statement runs again until none is revoked.
- [text-free-checks](text-free-checks.md): The planner refuses an owner's definer function, and a rerun leaves no advisory lock; what still reads text.
- [updated-rows](updated-rows.md): An updated row stays under the tickets of all the data in it.
- [kafka-deadline](kafka-deadline.md): The broker's timestamp check refuses a late send.
- [encrypted-values](encrypted-values.md): A value is encrypted under its tickets, and a new Kafka topic holds only such values.
- [export-sockets](export-sockets.md): A permit stays open until the send queue is empty, and an abort resets the connection.
- [file-exports](file-exports.md): An exported file gets its name only under a permit.
- [held-offsets](held-offsets.md): A job's offset waits for the tasks that its listener has handed off.
- [kept-jobs](kept-jobs.md): A held job waits in its topic while its neighbours run.
- [spring-starter](spring-starter.md): A request collects the tickets of all that it touches, and the sinks check them.
- [readers-tickets](readers-tickets.md): A reader's ticket stays off the rows that its request changes.
- [oauth-tickets](oauth-tickets.md): The issuer signs tickets into access tokens.
- [fhir-consent](fhir-consent.md): A Consent that a grant cannot express is refused.
- [consent-versions](consent-versions.md): The log remembers the newest version of each Consent, and the grants follow from those.
- [python](python.md): The sidecar enforces each kind of effect for a Python worker.
- [sidecar-callers](sidecar-callers.md): Who may call the sidecar, and how it learns that a caller has finished.
- [tables-own-name](tables-own-name.md): Leaving a protected table its name mends its dump, and opens a leak.
- [declared-tables](declared-tables.md): A commit's locks show which tables it wrote, and each must be protected or declared.
- [jobs-and-refusals](jobs-and-refusals.md): One piece of code decides whether a refused job is skipped, waits or fails.
- [exact-sources](exact-sources.md): A row's tickets change only by the application's word, or by sources that are known exactly.
- [hapi-outbox](hapi-outbox.md): A table in HAPI's database settles what follows its commit.
- [doubts-become-holds](doubts-become-holds.md): A connector holds a grant where it would have to guess, for as long as the cause lasts.
- [timing-a-withdrawal](timing-a-withdrawal.md): A Consent's `lastUpdated` dates what that version changes, and nothing that it repeats.
- [late-revokes](late-revokes.md): A revoke that rests on something old names the one ticket that it may end.
- [who-may-grant-in-keycloak](who-may-grant-in-keycloak.md): A Yes grants only the scopes that the user was shown, in the epochs that stood then.
- [sidecar-speed](sidecar-speed.md): Reads on one event loop, permits through pipes, and writes through the proxy.
- [deferred-sends](deferred-sends.md): A listener's sends share requests, and hold up only the commits that must follow them.
- [spare-copies](spare-copies.md): An encrypted job that waits has a copy which outlasts its topic's retention.
- [spring-rates](spring-rates.md): What the starter costs a service, and what each change gained.
- [short-paths](short-paths.md): The plan cache tells the server when a remembered verdict must be checked again, so ordinary statements need no reports.
- [one-work](one-work.md): Spring infers tickets only on a thread that is in exactly one work.
- [offsets-and-topics](offsets-and-topics.md): Each Kafka commit names the topic that its records came from.
- [newer-exports](newer-exports.md): A Consent's withdrawal becomes a revoke only on a provably newer export.
- [connectors-need-holds](connectors-need-holds.md): Connectors refuse a log that takes no holds, and have no weaker mode.
- [every-task-is-a-work](every-task-is-a-work.md): A work has one set of tickets, and each task or stage is a work of its giver.
- [revoking-on-proof](revoking-on-proof.md): A connector revokes only on proof, and holds on what it infers.
- [one-snapshot](one-snapshot.md): A statement of erasure counts all of a database's tables in one snapshot.

## Receipts and history

- [receipt-storage](receipt-storage.md): History stores facts, and receipts are derived from them.
- [receipt-proof](receipt-proof.md): A proof is three Merkle leaves under a checkpoint that is signed on demand.
- [open-work-in-receipts](open-work-in-receipts.md): A seal lists the components whose open work it waited for.
- [shared-checkpoints](shared-checkpoints.md): Proofs that are asked for together share one round of signatures.
- [majority-proofs](majority-proofs.md): A majority of nodes sign each proof, and witnesses can cosign it.
- [incident-bundles](incident-bundles.md): A logged manifest fixes what a bundle holds.
- [counting-a-bundle](counting-a-bundle.md): A majority gathers each bundle itself, and signs up to what time it is whole.
- [cases-in-parts](cases-in-parts.md): A large case is a chain of ordinary bundles whose times meet.
- [affected-lists](affected-lists.md): A revoke's list is worked out backwards from the present rows, and its signed digest travels in the cursor.
- [history-archive](history-archive.md): Old history leaves a node only once two directories are known to hold it.
- [claims-of-receipts](claims-of-receipts.md): The words claim only guarded work, and name weaker guards, with no change of format.
- [listed-signers](listed-signers.md): Auditors' files list each signer with its node and quorum, and an upgrade cannot know them all.
- [closing-lapsed-holds](closing-lapsed-holds.md): Every hold that a reader gets is closed by an event.

## Verification and release

- [lease-model](lease-model.md): The Spin model counts time left instead of reading clocks.
- [simulator](simulator.md): The product's cores run on a fake consensus, network and clock.
- [the-judges-excuse](the-judges-excuse.md): A host that must wait for its table is excused once, and seeds of its own try that excuse.
- [reading-the-manual](reading-the-manual.md): The manual was read against the code, and names with several meanings were parted.
- [second-reading](second-reading.md): Which changed tests were weaker, and three faults in how updates are read.
- [drill-effects](drill-effects.md): What counts as an effect in the drill, so that a late one shows.
- [drill-faults](drill-faults.md): Each part of a drill derives its faults from the workload, and takes no commands.
- [drill-checker](drill-checker.md): A separate checker judges what clients and stores saw.
- [drill-mends](drill-mends.md): What the drill added to its own figures, and a collapse that the simulator reproduces. [A patch](drill-mends-0.2.0.patch) gives 0.2.0 the same mends.
- [fault-mixes](fault-mixes.md): Every batch of random fault mixes, and what they found.
- [independent-check](independent-check.md): A second recorder and judge check the promises from outside.
- [missing-data](missing-data.md): The check learns to look for valid data and work that go missing, and its run on this release.
- [users-stacks](users-stacks.md): Spring, Java and Python components, timed at their destinations.
- [one-harness](one-harness.md): Tests, the drill and the demo share one proxy and one child process.
- [fixing-0.5.0](fixing-0.5.0.md): What testers found in 0.5.0 and in its fixes, and each full run.
- [pinned-tests](pinned-tests.md): Each test is pinned to a few cores, which it shares by its measured use.
- [known-bugs-counted](known-bugs-counted.md): Which known bugs were fixed, moved to the limits, or remain.
- [every-known-bug](every-known-bug.md): The testers' scripts for earlier bugs, run again before release 0.6.0.
- [test-runner](test-runner.md): Test classes run side by side, each in its own JVM.
- [three-failures-in-ci](three-failures-in-ci.md): Tests that failed once in CI had found a slow redial and a deadlock in the product.
- [release](release.md): The archive keeps the checkout's paths, so that the manual's links work.
- [a-short-way-in](a-short-way-in.md): What left the README and the changelog, and the check of 0.6.0's first commands.
- [product-and-test-tools](product-and-test-tools.md): The archive holds no drill or journal, and the build keeps test tools out of the product.
- [cutting](cutting.md): What could be deleted from 0.3.0, and why it was far less than a review had estimated.
- [contradictions](contradictions.md): Seventeen places where the manual disagreed with itself, and which of them are bugs.
- [testing-for-correctness](testing-for-correctness.md): What independent testers tried on 0.3.0 and on its fixes, and which leads are left.
- [steady-ci](steady-ci.md): Tests take ports that never repeat, have networks of their own, and run the quick checks first.
- [one-suite](one-suite.md): One suite covers the main job, and the fleet benchmark meets stalls, departures and ends.
- [releasing-0.6.0](releasing-0.6.0.md): A review of the last changed tests, the README's commands in three places, and the data of seven earlier builds.
- [first-fixes-of-0.6.1](first-fixes-of-0.6.1.md): What five testers found and what held, what the first fixes cost, and what nobody has tried.
- [settled-disagreements](settled-disagreements.md): Ten places where the manual disagreed with itself.

## Measurements

- [where-the-time-goes](where-the-time-goes.md): Each phase of a receipt with 2,000 and 10,000 hosts between machines, beside the limit.
- [baseline](baseline.md): An early candidate against the first working version.
- [peer-tuning](peer-tuning.md): How etcd and Valkey were tuned before the comparison.
- [figures-0.1.0](figures-0.1.0.md): Figures that were measured only on release 0.1.0.
- [figures-0.2.0](figures-0.2.0.md): Figures that were measured only on release 0.2.0.
- [figures-before-pacing](figures-before-pacing.md): Figures of early builds of 0.3.0, which later ones replaced.
- [figures-0.3.0](figures-0.3.0.md): The figures of release 0.3.0.
- [between-machines](between-machines.md): A new path for receipts was a gain on one machine, and a loss on 57.
- [upgrade-to-0.6.0](upgrade-to-0.6.0.md): A cluster of 04dc6709 was upgraded node by node under load, with no violation.
- [outside-check-0.6.0](outside-check-0.6.0.md): An outside record of 0.6.0 under faults, and what it did not cover.
- [national-run](national-run.md): The national size on one build: fifteen minutes at the peak, a lost region, and 10,000 hosts.
- [speed-at-the-limits](speed-at-the-limits.md): Where the time goes in three regions, for even traffic and for bursts, in turns with 0.6.0.

## Old names

Older entries name modules at the top level. `raft`, `log`, `history` and `api` are now under `server/`; `guard` and `agent` under `host/`; `base` and `protocol` under
`common/`; and the test tools under `verification/`, where `audit` is now `blackbox`. `client` is `clients/java`, and `cli` is `command`. Entries also use the old class names below as plain words, such as
"the vault", "pulses" or "a parcel".

| module | old name → new name |
| --- | --- |
| `command` | `Fleet` → `DemoCluster`, `Tally` → `RowReport` |
| `clients/java` | `Connections` → `ConnectionPool`, `Link` → `NodeLink`, `Links` → `NodeSelector`, `Wire` → `ApiProtocol` |
| `common/protocol` | `HoldMark` → `HoldStub`, `Latest` → `LruCache`, `Parcel` → `Chunk`, `RevokeMark` → `DatedRevoke` |
| `host/agent` | `ClockCheck` → `ClockRateCheck`, `Inbox` → removed, `Rehearsal` → `TakeoverRehearsal`, `Tenant` → `GuardState`, `Tenants` → `GuardSet`, `Vault` → `FdStore` |
| `host/guard` | `Bare` → `EffectIo`, `Bell` → `WakeFutex`, `Carried` → `TaskWrapper`, `Notice` → `GenerationFile`, `Rehearsal` → `EffectRehearsal`, `Scratch` → `NativeBuffer` |
| `integrations` | `Rehearsal` of JDBC → `StatementPreview`, `Standing` of caches → `CacheVerdict`, `Standing` of FHIR → `SourceFacts` |
| `receipt` | `Summing` → `SummaryBuilder` |
| `server/api` | `Call` → `ApiCall`, `Fields` → `RequestFields`, `Receipts` → `HistoryReader`, `Rehearsal` → `LeaderRehearsal`, `RevokeMarks` → `RevokeFinder` |
| `server/history` | `Founding` → `ClusterIdentity`, `Gathering` → `EvidenceReader`, `Reading` → `HistoryView`, `Receipts` → `ReceiptBuilder`, `Recent` → `RecordCache`, `Recorder` → `EventRecorder`, `Search` → `PageSearch`, `Span` → `PositionSpan`, `Store` → `HistoryStore`, `Tuning` → `StoreOptions`, `Writer` → `HistoryWriter` |
| `server/log` | `Agents` → `AgentSessions`, `Backlog` → `CatchUpEncoder`, `Fleet` → `HostStates`, `HoldMarks` → `HoldIndex`, `Link` → `AgentConnection`, `Loads` → `RequestCosts`, `Scale` → `RequestWeigher`, `Stages` → `StageTimers`, `Stamps` → `TicketMaker`, `Stretch` → removed, `TableWatch` → `HostState`, `Witnesses` → `HostClockSamples` |
| `server/raft` | `Caller` → `ClientConnection`, `Durable` → `DurableFiles`, `Engine` → `JRaftNode`, `Gate` → `StartGate`, `Link` → `PeerLink`, `Patience` → `AdaptiveTimeout`, `Proof` → `MarkProof`, `Pulses` → `PeerProbes`, `RateWatch` → `ClockRateCheck`, `Reply` → `ReplyHandler`, `Self` → `LocalNode`, `Silence` → `ReadIdleTimer`, `Standing` → `Candidacy`, `Survey` → `RecoveryQuorum` |
| `verification/drill` | `Lane` → `DelayLine`, `Proxy` → `TcpProxy`, `Strike` → `ScheduledFault`, `Strikes` → `FaultInjector` |
| `verification/testkit` | `Wire` → `FaultProxy` |
