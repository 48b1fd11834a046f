# A second header passed for a repeat

## Who found it
A model tester, on release 0.5.0.

## How it showed
Two joined files had `Note` and `scope` in the same column. A revoke ended scopes that no row named.

## Cause
Only the columns that were read were compared.

## Fix
Every heading must be the same, or have the same meaning.

## Test
`BulkFileTest.aSecondHeaderRepeatsTheFirstOnlyIfItsUnreadColumnsDoToo`. I saw the failure on the jar of 0.5.0. The
tester's script now holds.

## Cost
Joined files whose notes have different headings are refused too.
