# Open: an app's revoke leaves its recovered grants unconfirmed

Two fixers, both models, found this by reading.

A recovery marks each grant's own cell as unconfirmed. A revoke of the whole app raises only the app's cell, so the mark stays, and
a new grant of the same target is refused until that grant itself is revoked. That stops work, and loses nothing.

`RecoveryTest.anUnconfirmedGrantThatHasEndedWithItsAppCanBeGrantedAnew` is the expected failure. The likely fix is for a grant in a later epoch of the app to clear the mark.
