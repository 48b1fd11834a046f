# A busy witness cosigned no large bundle

## Who found it

A model tester, with [another bug](busy-witness-cries-shrunk.md).

## How it showed

While revokes went on and others used the same witness, `fenceline bundle --witness` exported five times and saved
nothing.

## Cause

A witness never goes back, and others overtook the bundle's checkpoint while the nodes were counting it.

## Fix

The command keeps the bundle, and has the witnesses cosign a fresh checkpoint, which takes only a few requests. The file
gets that checkpoint and the proof that it extends the bundle's. Both verifiers check it. Such a bundle has format 6,
and no other does.

## Test

`WitnessIT.aBundleIsCosignedAlthoughOthersKeepShowingTheWitnessNewerCheckpoints` failed without the change to the
command. Its stand-in for the witness used to refuse every request, so that no fix could have passed. It now overtakes
each export, and passes requests on to the real witness.

## Cost

A bundle of format 6 needs a verifier of this release. Not timed.
