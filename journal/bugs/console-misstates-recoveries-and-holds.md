# The console misstated recoveries and holds

## Who found it

A tester, a model, in Chromium on 0.5.0.

## How it showed

During a recovery the page said "Healthy" and "No access is on hold". It called a confirmation the lift of a hold on
everyone, an unconfirmed grant "not revoked", and a repeat's time the revoke's. It showed one of a grant's holds,
counted bars as holds, and showed a green "revoked" beside a weak guard. Only 100 holds could be closed.

## Cause

The page never asked for the recovery, and most of its sentences were written before there were holds.

## Fix

It reads the recovery with each status, and a held patient's holds from the search. A case's summary says whether all
components were fully guarded. The holds have pages. `recover` files its revokes under two cases, so that the page can
tell a repeat from the end of an unconfirmed grant.

## Test

`ConsoleRestoreIT.eachStageOfARecoveryIsShownAsWhatItIs`, and three tests of `ConsoleVerdictsIT`. They were not run
without the fix. One of those had asserted the false green. No test covers the changes for a long question, Escape, an
empty target, a forced sign-out and narrow screens.

## Cost, and what is left

Revokes with a case are sent one by one, which is [slow](apply-revokes-an-app-grant-by-grant.md). A revoke that is
repeated from a receipt or by hand keeps its own case, and still shows the repeat's time. A token without `revoke` is
still offered Lift, and is then refused.

## A race in the fix for a long question

Writing `ConsoleVerdictsIT.aQuestionThatStaysOpenForLongDoesNotEmptyTheForm` showed, from reading, that a status request
which was in flight during the question would still empty the form. Its reply now counts from the answer.
