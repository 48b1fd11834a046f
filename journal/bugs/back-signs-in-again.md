# W2: after a sign-out, Back signed in again

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
An auditor signed in at one node and then at another in the same tab, signed out, and pressed Back. The first node's
console signed itself in, and searches for patients worked.

## Cause
The token was in `sessionStorage`, of which a tab has one for each address. A page cannot clear another address's.

## Fix
The token is kept only in the page's memory. On `pagehide` the page drops it and its content, and a page that the
browser brings back loads anew. Keeping it over a reload alone was turned down: a page cannot tell a reload from a
departure when it is left, so the token would lie in storage either way.

## Test
`ConsoleSignOutIT.backAfterSigningOutAtAnotherNodeShowsTheForm` failed before the fix, in Chromium and in Firefox.

## Cost
A reload asks for the token again.
