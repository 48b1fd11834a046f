# A node that was killed just after a start could not restart beside a loss

## Who found it

A developer, a model, while fixing [the same fault of an orderly stop](stop-just-after-start-voids-mark.md).

## How it showed

Every node looked sound while one still lacked a peer's lineage, for up to 100 ms after either had started. If that peer
was killed then, and a third node was lost, the log waited for an operator.

The wait of an orderly stop also gave a peer up after 250 ms of silence. A peer that had only paused was then left out of
the holders, with the same result.

## Cause

The gate opened before the nodes had probed each other, and a kill cannot wait.

## Fix

A start now makes the wait that a stop makes, in both directions, before its gate opens (`Acquaintance`, formerly
`Farewell`). Both wait for a silent peer as long as its connection would be kept. No rule of `mark.pml` or `gate.pml`
changed: the node votes and takes entries just as early as before, and only says later that it is ready.

A node that is killed before its gate opens has still not got a usable mark, as at any earlier moment of such a start. A
peer that cannot dial it for 2 s is not waited for.

## Cost

A node is ready later by up to one turn of its peers' probes, which is 100 ms among five. Beside a peer that cannot dial
it, that is 2 s. A stop beside a peer that has just fallen silent takes up to 1 s, in place of 250 ms. These are the
limits in the code, and were not timed.

## Test

`aNodeThatIsKilledJustAfterItsStartCanUseItsMark` and `aPeerThatPausesBrieflyDuringAStopCanConfirmItsMark` in
`RestartMarkTest` both failed without the fix.
