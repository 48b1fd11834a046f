# One absent component is said to be two

## Who found it

An independent tester, a model, as a lead.

## How it showed

With the name `billing` and the kind `cache` declared, and the cache `billing` absent, receipts said that two were absent.

## Cause

The number is the sum of what the declarations lack.

## Fix

No exact number is possible: if `billing` is no cache, two are absent, and the registry is the same. The signed sum is a
true upper bound, so receipts' text, both verifiers, `status` and the console now say "up to" when it may not be exact.

A rule that gave 1 here would give 1 as well where `billing` is no cache, and a signed receipt would then hide an absent
component. The registry could remember the kind that a name last had. But a name that has never registered has none, as
in the test, and a verifier works the number out again from the receipt's own members and declarations. An exact number
needs declarations that give a name its kind, which is a new feature and a new format of receipts.

## Test

`DeclaredTest.aComponentThatIsDeclaredByNameAndByKindIsNotSaidToBeTwo`, which failed before the fix.
`norIsItCountedTwiceInTheSignedNumber` is the expected failure of what remains.
