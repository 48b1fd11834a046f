# An upgrade from 04dc6709 under load

`verification/blackbox/check` ran `one-upgrade` once, from 04dc6709 to the code of eff35d9e, on one machine. It upgraded three log
nodes one by one, then two feeders, two hosts and their components, killed a node on the way, and ended with a restore.

The judge found no violation in 41,646 revokes and 75,233 effects, and then found each planted fault that the plan allows. Callers saw
41,496 receipts complete, and the run verified 560. The latest effect came 3.5 s after its revoke was accepted. No job that had returned
was missing. Acceptance had one gap of over 1 s, which lasted 2.3 s.

That is 228 revokes a second with bursts of 3,000, on two hosts. It says nothing of a large fleet, and it had no Keycloak.
[measured-time](measured-time.md) has the upgrades with wrong clocks.
