# W4: a console that could not confirm its token kept showing a receipt

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A receipt was open, the serving node was paused, and the token was withdrawn. The receipt was readable 30 s later.

## Cause
Only a 401 cleared the page, and a paused node sends none.

## Fix
After 15 s on show without a status that a leader confirmed, the page closes the receipt and drops its answers and the
search. It keeps the token, so it recovers by itself. The 2 s of "Cannot confirm" would have taken a reader's receipt
away at many a change of leader.

## Test
`ConsoleSignOutIT.aPageThatCannotConfirmItsTokenClearsItself` failed before the fix, in both browsers. It makes the
page's requests hang, as a paused node does.
