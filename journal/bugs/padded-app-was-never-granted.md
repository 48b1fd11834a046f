# A padded name got the answer "never granted"

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

With a space after the app's name, a live grant's history said `never_granted`, and a search found nothing.

## Cause

Names are checked on their way into the log, and these went only to the history.

## Fix

Searches and histories check the app and the scope by the same rule.

## Test

`ConsoleVerdictsIT.everyHoldAndBarIsShownAsWhatItIs`. It was not run without the fix. The tester's script holds.

## Cost, and what is left

Such a request gets 400.
