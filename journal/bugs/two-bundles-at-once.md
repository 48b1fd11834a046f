# A node makes two bundles at once

## Who found it

An independent tester, a model, left it as a lead.

## How it showed

It was read, and not run. Two tokens could each have a bundle made, which doubled the heap that is set aside for one.

## Cause

The [reserve for other tokens](one-token-uses-up-a-kind.md) rounds up to one.

## Fix

The second request is still admitted, so that no token can keep all others out, and waits until the first has ended.

## Test

`BundleTurnsTest`, which was not run without the fix.
