# A write whose server was killed kept a withdrawn grant live

## Who found it
An independent tester, a model, on the code of this release before it came out.

## How it showed
A patient had a Consent that had become a draft. HAPI was killed before it committed a new permit, and the caller sent that again under another id.
Withdrawing the second permit got 200, and the grant stayed live.

## Cause
The killed permit stays on the record as provisional. Beside the draft, which is provisional too, it passed for
[a replacement that is being committed](concurrent-replacement-kills-tickets.md).

## Fix
Two provisional versions are a replacement only if they have the same time of writing, as those of one transaction do.

That was the first fix. A second fixer, a model, showed that it still leaked if the killed transaction was a whole replacement: of a draft, of a denied
permit, or of one that ends sooner than the grant. So no version may lie between the old permit and its withdrawal, no denial or revoke may bar that permit,
and the grant is shortened to its end. If the transaction never commits, the grant is then what the stored Consent gives.

## Test
`HapiCommitsIT.aPermitWhoseServerDiedBeforeItsCommitKeepsNoGrantFromItsWithdrawal`, which was seen to fail without the fix.
`aKilledReplacementOfAConsentThatGaveNothingKeepsNoGrant` and `aKilledReplacementKeepsTheGrantOnlyUntilTheStoredConsentsEnd` failed with only the first.
`HapiJpaIT.anotherWriteDuringTheCommitOfAReplacementEndsNothing` checks the other side.

## Cost
A replacement is not shielded from another write during its commit if the log has missed a version of the old Consent.
That is the known issue `replacement-loses-its-shield`. It comes from reading the code, and has no test.
