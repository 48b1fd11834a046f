# Fixed: a case's list was called exact after a restore or a recovery

## Who found it
A model that ran [a breach day](../breach-day-check.md) from the manual. It was first only written down as a limit.

## How it showed
The log had lost a revoke of a case, so the list lacked its patients. Offline, `fenceline verify` said "The list is exact" and named no gap.

## Cause
Only the command that saved the list asked for the gaps. The signed statement did not have them, and "exact" meant only that the rows reached the counts of the receipts that were left.

## Fix
A case's statement has a line for each gap, which each signer compares with its own ledger. A list with a gap is not exact, in the API, the console and both verifiers. The format had not been released.

A second model read the fix, and found that a case which the gap had swallowed whole was answered as a misspelling. That refusal now says that its revokes may have been lost. Those of a bundle and of a report of erasure name that possibility too, which no test checks.

## Cost
Nothing says which cases a gap had revokes of. So after a restore or a recovery every case's list is not exact, and `affected --case` exits with 4. A receipt's own list is as before.

## Test
`ListAfterRestoreIT`, which failed before, and a claim with a false gap in `AffectedIT.noOtherNodeSignsWhatIsNotSo`. No test lists a case after a recovery, whose gaps are those of a bundle's manifest.
