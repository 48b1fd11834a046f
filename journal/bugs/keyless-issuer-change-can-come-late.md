# A trust of an issuer that had no key could come late

## Who found it

A fixer, a model, while [giving that call a key](late-trust-brings-removed-issuer-back.md).

## How it showed

The command of 0.6.0 sends no key. A late copy of its `issuer trust` brought a removed issuer back, or its former rules.

## Cause

Without a key, a late copy is the same request as a new one.

## Fix

The caller's name and the body stand for the key, so the log applies only the first copy. A repeat gets 200 if the issuer
still is as it asks, and otherwise 409 with the remedy. A restore or a new token key ends every trust, so each begins
those keys anew.

| Option | Why not |
| --- | --- |
| Require a key | It breaks every trust by the command of 0.6.0, and only a repeat is in doubt. |
| Refuse any change without a key | The same, for every change of rules. |
| Answer a repeat with 200, as under a key | An administrator who trusts a removed issuer again would be told that it was done. |
| Treat a removal in the same way | A second removal of a name would be refused just when someone must be locked out. |

## Test

`WritesTest.aLateCopyOfATrustThatHasNoKeyUndoesNoLaterChange`, which fails without the fix.

## Cost, and what is left

Going back to an earlier body needs a key. A removal without a key acts whenever it arrives, as a revoke does. It only
takes access away, and trusting the issuer again mends that.
