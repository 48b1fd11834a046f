# With the driver's autosave, a late plain commit is not sent again

## Who found it
An independent tester, a model, who read the fix for a plain connection's commit. A second one found the
same with `prepareThreshold=-1`.

## How it showed
One delay of 0.6 s failed a valid commit with `25P02`. No release had this.

## Cause
The driver put savepoints of its own around the commit's message and the rollback that takes it back. With that
threshold it described the rollback's text first, in a transaction that had failed.

## Fix
The setting is off for the length of the commit, and the rollback is a simple message of its own.

## Test
`BareJdbcIT.validCommitOutlastsAStall`, under each value of the setting, and with that threshold.
