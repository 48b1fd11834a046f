# Open: a recovered grant that has run out of holds outlives a doubted end

A reviewer, a model, found this by reading [the rule of measured time](../measured-time.md#limits-of-holds). It has not been run.

A grant that has been carried through a recovery has about 103 holds, and no spare value for a last one. If it has used them all and
its end comes in doubt, the log neither holds nor revokes it. It works until that end has surely come, or the time is confirmed.
0.5.1 revoked it, which lost its data if the clocks were wrong. Keeping one of `CarriedCells`' values back for a last hold would end
both, and has not been tried.
