# A plain commit of over 8,192 tickets always fails

## Who found it
An independent tester, a model, who read the fix for a plain connection's commit.

## How it showed
The commit of 9,000 patients' rows failed, as if it had 18,000 tickets. No release had this.

## Cause
The commit is an effect, and its window is a second permit with the same tickets.

## Fix
The permit shares the effect's entries, as a task that it hands on does.

## Test
`BareJdbcIT.commitMayHaveMoreThanHalfOfTheTicketsThatAGuardCanHold`.
