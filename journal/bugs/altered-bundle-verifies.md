# L9: altered bundles verified

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
Both verifiers passed a bundle with bytes after its gzip stream, with two seals swapped, or with a made-up `consistency`
proof. A component that lacked a field ended `fenceline verify` with a `NullPointerException`. None of these changed
what the bundle said of a revoke.

## Cause
Both gzip libraries pass over what follows a stream. The verifiers sorted the statements, and read `consistency` only
with `--checkpoint`.

## Fix
Both require the file to end with its one stream, and the statements to be in order, as every release has written them.
Both check as much of `consistency` as can be checked without the older root, and say that the rest was not. If the
older size is a power of two, only the path's length can be checked. Compressing the same lines anew still passes, by
design.

## Test
`BundleTest.bothVerifiersRefuseAddedBytesSwappedSealsAndAMadeUpProofOfGrowth` (at its first check) and
`aComponentThatLacksAFieldIsRefusedWithAReason` failed before the fix.
