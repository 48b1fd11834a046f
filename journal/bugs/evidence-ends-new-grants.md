# `revoke --evidence` ended grants that were given while it ran

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
A bundle of 5,000 dropped revokes was sent again while a portal granted the same targets. It ended 81 of 1,668 confirmed grants, and named none of
them.

## Cause
It previewed 500 targets, and then sent 500 revokes with no condition.

## Fix
The log applies each only if it ends nothing, and the command names those that it refuses. See [the design](../late-revokes.md).

## Test
`RestoredConsentsIT.revokesThatAreSentAgainEndNoGrantThatComesMeanwhile` grants just after the first revoke.
`RevokeGroupsTest.aLateRevokeEndsOnlyTheTicketThatItNames` tests the condition.

## Cost
A revoke request has one more field. The command needs upgraded log nodes.
