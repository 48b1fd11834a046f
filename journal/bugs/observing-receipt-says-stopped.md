# R1: a receipt said that nobody exported data while an observing component did

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A Spring service ran with its gate observing, and wrote a revoked row to a file 5 s after the receipt. The receipt read
"No registered component read, copied or exported data". The status, the console, bundles and both verifiers did not
name the mode.

## Cause
The sentence claimed more than the log knows. The log knows that guarded work stopped, and it signs each component's
`enforcement`, but only the last column of the full receipt's table showed that.

## Fix
Only the rendering changed, so every signed receipt verifies as before. Each form now speaks of guarded work.
`WeakGuards` names the components whose enforcement is weaker than the default, and takes a label that it does not know
for a weak one. The compact form has no roster, so `revoke` and `receipt show` fetch the full receipt for their text,
and the compact text says what it cannot show if that fails.

Two things are still not named. A component that reads a table which nobody protected looks like any other, so the
receipt only says that it cannot speak for such work. And the console's table of receipts names weak components only for
receipts of the present registry version; the receipt's own page always does. See
[claims-of-receipts](../claims-of-receipts.md).

## Test
`ClaimsTest.everyFormNamesTheComponentsThatWereNotFullyGuarded`,
`EvidenceIT.anObservingComponentIsNamedWhereverAccessIsSaidToHaveStopped` and
`ConsoleVerdictsIT.aComponentWithNoGateIsNamed` failed before the fix.

## Cost
The text of `revoke` and `receipt show` costs one more request, for a proof, and `status` one for the registry. `--json`
makes neither.
