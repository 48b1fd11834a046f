# H11: a paused child wrote after the receipt

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A component was paused together with its child. The child woke after the receipt, and wrote 21 to 60 more records.

## Cause
The child's killer was a shell in its own group. It was paused too, and on waking read all of `/proc` first.

## Fix
A pipe has the kernel kill the child's process group when the component dies, and the child waits until that is set up.
Groups that descendants make are tied as the guard finds them, every 0.1 s. The shell has moved to a session of its own,
and is left with the descendants that escape both. One that makes a group and is paused within that 0.1 s still depends
on the shell.

## Test
`StuckIT.childThatIsPausedWithItsComponentNeverWakes` failed with the jar of 0.3.0. Its script then exited with 0.

## Cost
Each child costs one more shell start, two descriptors for each group, and a look at its descendants every 0.1 s. A
child that ends normally no longer costs the shell a search of `/proc`.
