# The verifiers passed an incomplete case

## Who found it

A model that audited the journal, and then a tester, a model, who showed it.

## How it showed

The Node verifier passed the first and the last of three parts. Both verifiers passed an outdated report that a browser
had renamed.

## Cause

Each file was judged alone, unless its name paired it with another.

## Fix

Both verifiers now hold all the files of one call against each other. A report must cover each bundle of its case, and
bundles of one case must leave no time out between them. The Node verifier also says that a range may be only part of
its case, and that a zip file must be unzipped.

## Test

`CaseFilesIT` runs one table of eight sets of files through both.

## Cost

Two distant ranges of one case must be verified in two calls.

## What is left

A zip file that has lost its first or last part still verifies, as the shorter range that it is, with the words ONLY
PART. No signed field says how many parts there were.
