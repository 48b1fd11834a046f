# Taking back a failed write dropped a portal's end

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
A portal had set an end on a Consent's grant. A withdrawal or an earlier end then failed to commit, and the grant came back with no end.

## Cause
The grant was given again as the stored Consent has it.

## What was tried
The first fix noted the end in the server's memory, and took nothing back once such an end had passed. A second fixer, a model, showed two gaps in it.
After a kill, the Consent's next change gave the grant with no end. And one end that had passed kept the patient's other grants from coming back.

## Fix
A write that revokes or shortens a grant first saves an end that others set in the patient's record (`SavedEnds`), and its commit removes that again. While
it is there, a permit from before the write gives the grant only until that end, and not at all once it has passed. An update that asks for more of the grant
still moves an end that has not passed.

The end is stored as a provisional version under an id that no Consent can have. A provisional permit gives nothing in any release, so the record's format
is unchanged.

## Test
In `HapiCommitsIT`, `aWriteThatIsTakenBackKeepsTheEndThatOthersHadSet` was seen to fail without a fix. `aKilledWriteKeepsTheEndThatOthersHadSet` and
`anEndThatPassesAfterAFailedWriteEndsItsOwnGrantAndNoOther` failed with the first. They also check that a new decision gets its full grant, and
`aCommittedDenialLeavesNoEndBehind` checks that a write which commits saves nothing.

## Cost
A plain server cannot match a write with its commit. There the saved end binds older permits until the grant is live with another end.
