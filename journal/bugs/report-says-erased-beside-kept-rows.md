# A report said erased beside a later admission

## Who found it

A model that audited the journal, and then a tester, a model, who showed it.

## How it showed

Older rows were loaded into existing tables. The purger counted a revoked row as kept, but a report that was signed
afterwards called that row's case erased.

## Cause

The report preferred any statement without exceptions, on purpose, so that one locked row would not reopen every old
case.

## Fix

A count does not say which revokes its copies are of, so the latest statement decides while it has exceptions. My first fix kept
the earlier ones, so that they dated the erasure again once a clean one followed. A tester, a model, showed a signed report
that then cited a time from before the admission (`overruled-statement-is-signed-again`). They are now dropped.

An admission that names a lower position than the standing clean statement cannot be told from a delayed copy. Taking it
would make later cases overdue until the next revoke, since a purger states nothing twice. Ignoring it would hide a true
admission. So it is refused, with the remedy. Both rules begin with version 9 of the entries, since a signed report is
part of the history.

## Test

`ErasureIT.aLaterAdmissionOverrulesAnErasure`. `laterStatementsLeaveAnEarlyOneToDateTheErasure` asserted the old rule,
and now checks the early date before the admission, and the new one after it.

## Cost

One locked row shows every case as `exceptions` until the next sweep, which then dates them all. So save a proof
soon.
