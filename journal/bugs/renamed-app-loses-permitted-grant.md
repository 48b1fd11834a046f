# A changed identifier revoked a grant that a Consent still permitted

## Who found it

A model tester, on the fix for an app's second name. No release had it.

## How it showed

A portal had granted `Organization/7`. A Consent permitted that reference throughout, and only its identifier changed.
`consent --whole` revoked the portal's grant, and exited with 0.

## Cause

The old identifier's withdrawal now reaches the app's other name. That was spared only if it was wanted under that very
name, and permits are kept by identifier.

## Fix

It is spared if it is wanted under any of its names, both when a withdrawal is planned and when a doubt is kept open.

## Test

`IncompleteKnowledgeIT.aNewIdentifierEndsNoGrantUnderTheReferenceThatIsStillPermitted`.

## Cost

If two apps share a reference, a grant under that reference lasts until both are withdrawn.
