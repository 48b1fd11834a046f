# The console acted twice, and said too little

## Who found it

A tester, a model, in a browser.

## How it showed

A node was killed just after the log had a hold or a bar. The page said to try again and later emptied its form, and the
same values then made a second one, whose list was empty.

The headline was green while the time was in doubt. A late count stood under another app's name. A list was dropped in
silence with its node, and a confined token was refused in words that named no cause.

## Cause

The idempotency key was random and lived in the page, which any input, reset or other node replaced. The others were
omissions.

## Fix

The key is a hash of the values and a counter. The counter rises only when the log says that the key's hold has been
closed, so no state is needed in the browser.

The headline names the doubt, each count names its subject and its time, a list that is given up says so, and the
sign-in explains confined tokens.

## Test

Four tests in `ConsoleBreachIT`, and `ConsoleVerdictsIT.soIsADoubtAboutTheTime`, all in Chromium.

## Cost

A hold with the same values as n closed ones takes n more calls.
