# Reading the manual against the code of 0.6.0

## The problem
A review of 04dc6709, by a model, found four claims of the manual false or partly true, a glossary that lacked seven words, and names with several meanings.
The loop, the feeders, the log's time and the API's admission were then rebuilt, and each change patched its own paragraph. Nobody had read the whole since.

## Names
| was | is | why not otherwise |
| --- | --- | --- |
| Four classes `Standing` | `Candidacy` in Raft, `SourceFacts` in FHIR, `CacheVerdict` in `fenceline-data` | The client's `Standing` and `Recovered.Standing` are public API, and stay |
| Four classes `Rehearsal`, one more than at the review | `LeaderRehearsal`, `TakeoverRehearsal`, `EffectRehearsal`, and `StatementPreview` in JDBC | The first three do the same thing, so they keep the word |
| A *mark* as a hold's record, a revoke's time, a sampled batch and an empty entry | `HoldStub`, `DatedRevoke`, a sample and a no-op | The restart mark, a store's `mark` and a Kafka topic's are named in the manual, and stay. The glossary has the first two |

No stored or sent byte changed. One planted bug named such a class, and was renewed.

## What writing the argument found
I wrote [the safety argument](../docs/safety.md) from `AgentLease`, `Renewer`, `Fleet`, `HostState`, `Sealer`, `Tally`, `Cohorts`, `RelayedSummaries` and `LogClock`.
The steps for the deadline and for a receipt held. Three things were missing from the page.

- **A log that takes no holds revokes an end that is in doubt.** `Timekeeper` and `DoubtedEnds` do that on purpose, as 04dc6709 did, while the page said that no data is purged early.
  It concerns only a cluster from before 0.5.0 whose fleet was never declared upgraded. I found it by reading, and did not run it.
- The assumptions did not say that agents, feeders and nodes tell the truth, although a summary rests on that.
- There was an argument for the deadline, and only one paragraph for a complete receipt.

I considered moving the sections on time to a page of their own, which would halve this one. Alerts, the changelog and several pages link to them, so they stay, after the argument.

## What was outdated
The four claims had been [mended already](bugs/manual-misstates-the-core.md), but the metric `position` still repeated one. The pages beside the code had aged most.

| page | said | the code |
| --- | --- | --- |
| `server/log` | The beat is the median time of a gathering, and rounds are kept up to 140 ms apart | Both were deleted |
| `server/api` | Grants are refused while revokes queue, and 32 batches may wait | Each token keeps a share |
| Security, formats, FHIR | Files and holds "of 0.5.0" | They are 0.5.1's too, whose artifacts said 0.5.0 |
| Monitoring | Only administration is logged | So are sign-ins, refusals and looks at a patient |
| Benchmarks | Every report reaches the leader | A summary counts as one |

A script checked every link, and looked for each option and name in backticks in the sources. It found nothing stale. Another compared all sentences, and found only summaries that rightly repeat a page.
Of the pages on Spring, FHIR, PostgreSQL, OAuth, other languages and encrypted values I read only what changed since 04dc6709, and not against their code. Those on exports and formats had only the scripts.

## Logic written twice
A search for runs of six like lines in what was added since 04dc6709 gave 169 pairs, of which 157 match only in shape. Of the 70 longest, one repeats logic in the product:
the purger's command and the Spring starter each adapt an `Erasure` to a `StatedSweep`, in three methods. The client and `fenceline-data` do not depend on each other, so that stays.
A search for methods that nothing names found one, `Requests.isConditional`, which is deleted.
