# `recover apply` repeated an app's revoke with a request for each grant

## Who found it

A tester, a model, who tried the fix for tickets from a gap.

## How it showed

For an app with 60,000 grants that was revoked in the gap, the command took 88 s, where 0.5.0 took 6 s. That was one run
each, on a starved machine. All access stays held meanwhile.

## Cause

Two fixes add up. An app's grants are now [revoked before the app](lost-ticket-can-count-as-revoked.md). Those revokes
also have [a case](console-misstates-recoveries-and-holds.md), and the client groups only revokes that have none. The
developer foresaw both costs, guessed at 10,000 revokes a second, and measured nothing. The tester saw 680. `recover
finish --revoke` takes the same path.

## Fix

Each page of grants goes as one batch. The first idea was to drop the condition while the log is closed. But a paused
command cannot know that it still is, and a late table or `recover finish` meets an open log. So the log takes
`only=recovered`, which ends only grants that still have a ticket from before the recovery. If one has been given anew,
the log refuses the batch, and the command sends that page grant by grant.

## Test

`GapEvidenceIT` checks that an app's grants end in one request, and that the condition spares a new grant.

## Cost

There is still a receipt for each grant. The condition counts from entries of version 6 on.

The tester's script now keeps the log closed for 12 s, where it saw 84 s. That is one run each, under different loads.
