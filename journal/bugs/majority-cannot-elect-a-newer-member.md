# A majority cannot elect a member that one of them has never met

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

A member was replaced while another was paused, and the leader then died. The paused node and the newcomer elected
nobody.

## Cause

A node votes only for members that its own log names. The start gate's safety needs that, as `ANY_CANDIDATE` in its
model shows.

## Fix

The danger is a leader that no survey can find. Once the entry that names the newcomer is committed, every survey finds
it. So a candidate now says whether it knows that, and a node then votes for it even if its own log does not name it.
The rule went into `gate.pml`, which holds for an addition (5.1 million states), a removal (6.4 million) and a
replacement (17.5 million, not in CI), while `ANY_CANDIDATE` still fails. The request for a vote has one more field,
which older nodes ignore.

The earlier idea was to have the newcomer pass on its entries as appends of the last leader's term. It was not built, as
it fails once the voter has a later term or needs a snapshot.

## What is left

The leader may die before the newcomer has heard of the commit, or the newcomer may restart and forget it. With another
member away, three of four can then still elect nobody. To the newcomer that is just the run of `ANY_CANDIDATE`. Passing
on entries could close most of this.

## Test

The tester's script holds. `MembershipTest` has the replacement, and a plain addition, which the tester had suspected
and which failed too. `soDoesOneIfTheLeaderDiesBeforeTheAdditionIsCommitted` is an expected failure.

## Closing the rest

The stop needs an old member that has the change, and a newcomer with a longer log. The old member then lacks the newcomer's vote, and the newcomer lacks the vote of whoever missed the change. So one of the two refusals must go,
and it is the newcomer's that protects nothing. While the change is in its joint stage, every commit is on a majority of the old members, and a candidate in that stage needs such a majority too.

A newcomer now votes for a candidate whose log is a prefix of its own, if both end within the change that adds it. `gate.pml` holds with that for an addition and a removal, and `ANYONE_YIELDS` fails. A second planted bug, in which the newcomer
yields at any stage, was not caught: it needs four terms, and the model has three. The replacement's model, which CI does not run, was not run again. No message changed.

| Not built | Why |
| --- | --- |
| Announce the newcomer in an entry, and have surveys ask it | After an addition that is given up, a start of the whole log would wait for a node that is gone. |
| Append nothing behind the change until it commits | The library appends the change from a thread of its own, so proposals could not be held at that moment. |

The former expected failure in `MembershipTest` now passes unchanged.
