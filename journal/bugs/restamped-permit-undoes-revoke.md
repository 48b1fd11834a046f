# An old permit under a new date undid a revoke

## Who found it
An earlier developer, a model, who listed it as a limit of the design.

## How it showed
A grant was revoked. An export without `meta` stamped today's `dateTime` on an old permit that had never been loaded, which gave the grant again.

## Cause
A `dateTime` after the revoke was taken as proof of a new decision, although nothing bounds it if `meta.lastUpdated` is missing.

## Fix
Such a permit does not make a grant live again that was ever revoked by other means. It is named, and `meta.lastUpdated`, a higher `versionId` or `--overrule` grants it. A
grant that is live stays so, or the next nightly load would end what `--overrule` gave.

## Against a denial
Refusing the permit there failed 10 of 75 cases, since the order of loading must not matter: loaded first, the permit has its grant. It is now granted and [held](../doubts-become-holds.md) in either order.
`WithdrawnAccessIT.aPermitThatWinsOnlyByItsDateIsHeldUntilItOverrules` shows it.

## Test
`WithdrawnAccessIT.aRestampedCopyThatWasNeverLoadedUndoesNoRevoke` and `aPermitThatIsShownToBeNewUndoesARevokeAndKeepsItsGrant`, which were seen to
fail without the fix.

## Cost
A source without `meta` needs `--overrule` for a true new consent after a revoke. The check searches the grant's whole history.
