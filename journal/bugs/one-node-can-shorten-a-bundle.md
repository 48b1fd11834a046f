# R4, second half: one node could leave a revoke out of a bundle

## Who found it
An independent tester, a model, who read the code of release 0.3.0.

## How it showed
A node gathered less than the whole case, logged a manifest for that, and asked the others to sign the checkpoint. The
bundle verified. Only `verify --rows` noticed.

## Cause
The other nodes signed that the manifest was in the log, and not that it was true.

## Fix
Each signer now gathers the selection from its own history, and signs a tally only if it finds the manifest's contents.
That is bundle format 3, in both verifiers. See [the design](../counting-a-bundle.md), which also has the costs.

## Test
`BundleTallyTest` plays the dishonest node against two real ones. It takes the place of an expected failure that built
the same short bundle, and that failed on the code before this fix. `BundleTest` holds both verifiers to the tally.
