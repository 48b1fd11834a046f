# `login` printed no address

## Who found it

A tester, a model, who tried other systems' bug reports on 0.6.0.

## How it showed

It said "Open  in a browser".

## Cause

Google, and Entra ID at its first addresses, call the page `verification_url`.

## Fix

That name is read too, and a reply with no page is refused.

## Test

`SignInTest.theIssuersOwnWordsAndPageReachThePerson`.

## Cost, and what is left

Not timed.
