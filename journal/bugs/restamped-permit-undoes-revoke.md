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

## What stays open
It still wins over a Consent's own denial or withdrawal, as `restamped-permit-undoes-denial`, and keeps alive a grant that another Consent gave. Those
are weighed again in every run, so that the order of loading does not matter. The same rule was tried there, for a grant that is not live. That
bug's test then passed, and 10 of the 75 other cases in `WithdrawnAccessIT`, `ConsentDecisionsIT` and `ConsentModelIT` failed, six of them the model's.

No fix is possible beside the promise that the order of loading does not matter. A true new consent and a restamped copy have the same bytes. Loaded
before the denial, the permit must give its grant. The older denial must then leave that grant alone, since a revoke cannot be undone. So the permit must
win in the other order too.

## Test
`WithdrawnAccessIT.aRestampedCopyThatWasNeverLoadedUndoesNoRevoke` and `aPermitThatIsShownToBeNewUndoesARevokeAndKeepsItsGrant`, which were seen to
fail without the fix.

## Cost
A source without `meta` needs `--overrule` for a true new consent after a revoke. The check searches the grant's whole history.
