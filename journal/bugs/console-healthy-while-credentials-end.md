# R6: the console said "Healthy" while a credential was about to end

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A token or a certificate had a day left. `fenceline status` warned, and the console did not.

## Cause
The console never read the status's `credentials`.

## Fix
The headline counts the credentials in trouble.

## Test
`ConsoleVerdictsIT.aCredentialThatSoonEndsIsInTheHeadline` failed before the fix. It raises the count in the node's
answer, so it tests the page and not the node.
