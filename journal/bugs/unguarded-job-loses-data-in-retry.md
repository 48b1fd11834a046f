# A job of an unguarded topic lost its data in a retry topic

## Who found it

An independent tester, a model, gave it as a lead. A fixer, also a model, reproduced it.

## How it showed

The job's letter had neither key nor value, unless the retry topic was listed as unguarded too.

## Cause

A letter with no ticket was taken to hold data that may be revoked.

## Fix

Such a letter keeps its data and names the unguarded topic in a header. A listener runs it if its own service lists that
topic.

## Test

`JobsIT.aJobOfAnUnguardedTopicKeepsItsDataInARetryTopic`. It failed before the fix under both versions of Boot, and
passes now.

## Cost

A new header.
