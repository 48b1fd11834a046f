# Open: a node that has just been added cannot restart beside a loss

## Who found it

An independent tester, a model, on the running programs.

## How it showed

`node add n4` succeeded. At once an old member died, and n4 crashed and started again. The log waited in 4 of 5 tries, and
`node trust` did not help in 2 of those. With the same faults 5 s after the add, it resumed in 3 of 3. Nothing was lost.

## Cause

This was read from the code. An add returns when the change commits. The new node counts as one that has lost its data
until its gate opens, and its mark cannot be confirmed until the others' probes have brought them its lineage.

## Fix

None has been tried. The add could wait for the new node's gate, which would leave no case in which `node trust` refuses.
To end the wait too, every member would have to report that it has the lineage.

## Test

`RestartMarkTest.aNodeThatHasJustBeenAddedCanUseItsMark` is an expected failure. It shows the missing lineage, and not
the gate that is still shut.
