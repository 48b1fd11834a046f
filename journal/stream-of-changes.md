# The stream of changes

## The problem

A follower of release 0.5.0 had to poll `/v1/searches`. Its last page had no cursor, a cursor beyond the head got an
empty 200, and a search by app missed the revokes of whole patients. Each poll also cost the leader a read.

## Pages that a reader waits for

| Option | Verdict |
| --- | --- |
| One long response for each reader | The node must keep a queue for each, and a slow reader needs a policy. The client's failover would need a second kind of call. |
| The hosts' feed | It has no names, and keeps two million changes. |
| **Long polls with a cursor** | Chosen. A node keeps nothing between calls, and the client's retries already give failover. |

## What a thousand readers cost

The obvious build wakes each reader from the history's writer, and gives each reply its own read of the log. At 6,700
revokes a second that is up to 6.7 million wake-ups on the thread that completes receipts. Neither was built.

- All readers of a node share one `Beat`, five times a second. It makes one sync and one catch-up, which confirm the
  history and the withdrawals for all of them. The price is up to 0.2 s of lag.
- They share decoded blocks of 1,024 positions, sorted by app. An app's reader pays for its own events.
- A first sketch cut a block wherever a read ended. With a thousand readers that gives blocks of two events, and each
  reader walks a thousand of them for a page. Blocks are now aligned, and grow.
- One thread serves those near the head, and another those far behind, so a silent archive stalls no live reader.
- Their replies have a budget of memory of their own.

## Whole patients

A revoke of a whole patient did not record its apps. Working them out later from the ledger's epochs costs a walk
through the history for each event, and is inexact for old rows. The ledger now notes the apps in the event, and the
history keeps them at the end of the chunk. Other revokes' bytes are unchanged, and so are all leaves and receipts.

The first rule noted the apps with a live grant, for every action. That loses a lift: an app hears of a patient's hold,
her grant is revoked under it, and the lift then touches no live grant. The app would refuse her next grant for ever. A
close therefore goes to every app that she has ever granted.

Older events get the kind `unattributed`, with no names. Sending the patient to every app would leak her, and sending
nothing would lose a revoke in silence. A `revoke` without its patient would read as that of the whole app.

## What it costs

`WatchFaultsIT` has a thousand readers miss nothing through three changes of leader. In one quiet run at eafa5968, `bench size` had
1,000 readers beside the peak. Their lag was 417 ms at p99, and 570 for readers of all apps. The log took 8.5 cores for 7.2, and
receipts went from 19 / 174 ms to 29 / 209, which misses the target of a tenth. The Java client sends them all to the leader, and sending them to
followers is the first thing to try. An app's reader that is far behind reads every position, since
the search index does not file whole patients by app.

## Smaller choices

- `now` never waits. A wait from now that failed over would begin at a later now, and lose what came between.
- The cursor remembers the last receipt sent, so that a wait ends when that is complete. Ending it whenever
  `complete_through` moves would wake every idle reader five times a second in a storm.
