# B1. Consents gave a breached app its grants back after a restore

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
An app was revoked after the backup. After the restore, loading the Consents made its grants live, with exit status 0.

## Cause
The plan read "no receipt" as "never revoked", across a gap in the history.

## Fix
A permit from before the restore grants nothing until an administrator runs `consent --accept-gap`. Before that, `revoke --evidence` sends again the
dropped revokes that receipts and bundles prove. It leaves alone, and names, a target that has been granted since. See [the
design](../timing-a-withdrawal.md).

## Test
`RestoredConsentsIT` failed on release 0.3.0, and passes now.

## Cost
A restore has two more steps. A run that meets a revoked grant asks the log once for its restores.
