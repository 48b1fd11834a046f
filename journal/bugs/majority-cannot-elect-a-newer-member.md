# A majority cannot elect a member that one of them has never met

## Who found it

A tester, a model, on the unchanged programs of 0.5.0.

## How it showed

A member was replaced while another was paused, and the leader then died. The paused node and the newcomer elected
nobody.

## Cause

A node votes only for members that its own log names. The start gate's safety needs that, as `ANY_CANDIDATE` in its
model shows.

## State

This is open, and no fix was tried. Refusing the change would also refuse the ordinary addition of a node beside a dead
one. A likelier fix is for the newcomer to pass on its entries as appends of the last leader's term, which Raft cannot
tell from delayed messages. That should go into the gate's model first.

## Test

`MembershipTest` has one that is expected to fail.
