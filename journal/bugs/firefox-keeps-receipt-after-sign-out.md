# W3: Firefox kept a receipt in the page after a sign-out

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
After a sign-out or the token's withdrawal, the closed dialog's frame still held the receipt, through a reload and the
next sign-in.

## Cause
Setting `srcdoc` on an existing frame is a navigation, which enters the tab's history, and Firefox restores a frame from
there after a reload.

## Fix
The page has no frame of its own. Each receipt's page gets a new one, which is removed when the dialog closes.

## Test
`ConsoleSignOutIT.signingOutLeavesNoReceiptBehind` and `withdrawingTheTokenTakesAnOpenReceiptAway` failed in Firefox
before the fix, and passed in Chromium.

## Cost
CI installs Firefox and geckodriver.
