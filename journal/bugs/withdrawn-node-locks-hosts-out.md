# Withdrawing a running node locked sound hosts out

## Who found it

A tester, a model.

## How it showed

A few percent of the hosts that a node had signed were refused for good once that node was withdrawn.

## Cause

The node applied its own withdrawal, took its hosts for orphans, and renewed them itself in the 100 ms before its peers
hung up. Each gave up a key that the log knew for one that it refuses.

## Fix

A node that knows of its own withdrawal signs nothing, and it catches up before each renewal.

A renewal that was due anyway can still come just before the withdrawal, and before its key is recorded. Recording the
key first was designed and not built. In the host's own record, a late write could undo a newer key. A second record
would double the settings of a fleet.

## Test

`HostAdmissionTest` has the first case, which failed without the fix, and the second as an expected failure. The
tester's script held in one run, though it tests a race.

## Two more designs

Neither was built. A second record could be dropped as soon as the new key is used, so it would not double the settings.
But a stolen node could plant such a key for any host, where it would lie unnoticed and outlive that node's withdrawal.

The agent could instead keep its former credential, and go back to it when the new one is refused for its issuer. The log
still knows that key, so nothing more is trusted. It has to be kept on the disk and shared with a standby, and the
expected failure, which has no agent, would have to be replaced. That is the design to try.

## The former credential

That design is built. The agent saves `former.pem` before each renewal, and turns to it when a log node refuses the renewal for its signer. The log's rules did not change.

The log may record the new key just after one node has refused it, and the former key could then never renew. So the agent tries the renewal again once 4 s have passed and a node asks for a key. That is before the
second request, at which a node would report a copy. If the former is refused too, the agent alternates.

`CredentialsIT.aHostGoesBackToItsFormerKeyIfTheSignerOfItsRenewalIsWithdrawn` has a real agent. The late record has no test. It costs one more synced file for each renewal.
