# H17: a range cut a revoked ticket off its line

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A reader asked for a range that began at a line's second ticket, and got the row although its first was revoked.

## Cause
The proxy read a 206 as whole lines.

## Fix
It asks again without the range, drops `Accept-Ranges`, and answers 502 if the service insists.

## Test
`ProxyIT.aRangeOfLinesCannotLeaveARevokedTicketBehind` failed with the jar of 0.3.0. Its script then exited with 0.
