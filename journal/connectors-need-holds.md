# Connectors refuse a log that takes no holds

## The problem
A connector that could place no hold chose a weaker mode by itself. HAPI revoked before its commit, so a failed commit
cost the tickets. A doubted grant stayed live, and a withdrawal in part of an export was revoked on a guess. Two expected
failures showed this: [one](bugs/failed-commit-still-revokes.md) and [the other](bugs/doubt-is-not-held-before-upgrade.md).

## The decision
`fenceline consent`, the interceptor and Keycloak ask the log at their start, and refuse if it says that holds are off.
Only a cluster that began before 0.5.0 can say so, and one command ends it.

| Question | Options | Choice |
| --- | --- | --- |
| The log does not answer at the start. | Refuse, or start. | They start after 5 s. Keycloak takes withdrawals through an outage, and both servers may owe revokes. A refusal would leave those without effect. |
| Such a HAPI server then finds holds off. | Refuse every write, revoke before the commit, or revoke after it. | It revokes after the commit, and refuses writes that only permit. A patient's No must not wait for an operator, and a failed commit must cost nothing. |
| Keycloak refuses with revokes in its outbox. | Refuse in `init`, or once its database is open. | It refuses once the database is open, after one pass over the outbox. |
| Keycloak's token may not list holds. | Read the status, or ask for a hold. | It asks for a hold of a grant that does not exist, in an epoch that it is not in. The log answers that in order, and stores nothing. |
| The log refuses one grant's hold at a limit. | Revoke the whole write first, or go on. | The other grants are held, and that one is revoked after the commit. At a patient's limit, the log refuses only a grant that has three holds already. |
| The patient's record has no room for the write. | Revoke before the commit, or after it. | It still revokes before. Any run would lift a hold that is not on record, and a stop after the commit would leave access live. This is from the code, and was not run. |

## What was deleted, and what was not
The mode that wrote a withdrawal on record before its commit is gone, with `RevokingWrites`. The plan was to delete
`Retraction`, `Retractions` and `KeptDoubts` too. The first two stay as readers, since a server of an earlier release
may have died with such a note in the log. `KeptDoubts` stays whole, since a server that started in an outage can still
meet a doubt that it cannot hold.

## What it costs
A server that started in an outage, on a fleet that was never declared upgraded, is not fully covered. A doubted grant
stays live there, and is named. If that HAPI server stops between a withdrawal's commit and its revoke, the grant is live
until any server next sweeps. Nothing was timed.

## Tests
`HapiWithoutHoldsIT` ran all of `CommitFaults` in the weaker mode. Those cases still run in `HapiCommitsIT`. It now checks
the refusals, and each kind of withdrawal on a server that started in an outage.

Two trials were run once each, and are not among the tests:

- A real Keycloak started while the log was away. It was started again with an owed revoke in its outbox, on a log that
  answered `holds-off`. It sent that revoke, and then refused to start with the remedy.
- The interceptor of 0.5.0 revoked for a withdrawal and died before its commit. The new interceptor gave the grant again.
