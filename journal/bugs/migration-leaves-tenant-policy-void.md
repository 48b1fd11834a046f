# T30: a tenant's policy is void

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
After one migration made a policy and the next enabled row security, each tenant read all rows.

## Cause
The policy that passes all rows was left in place if the table had others.

## Fix
A migration always drops it, and disables row security with it.

## Test
`MigrationsIT.aPolicyThatALaterMigrationEnablesApplies`. It failed on 0.3.0, and passes now. The finder's script now
holds.
