# The console offered a lift that would be refused

## Who found it

A tester, a model, in a browser.

## How it showed

An auditor was offered Lift and Revoke, and was refused after agreeing.

## Cause

The page never looked at the token's roles.

## Fix

It reads them from the token, and offers the buttons only to `revoke`, with `admin` where the hold needs that.

## Test

`ConsoleVerdictsIT.onlyATokenThatMayCloseAHoldIsOfferedThat`. The test of the 101st hold expected Lift for an auditor,
and now signs in as the administrator.

## Cost, and what is left

The node still decides, so the page only hides buttons.
