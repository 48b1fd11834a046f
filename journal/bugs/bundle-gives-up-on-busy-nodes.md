# `fenceline bundle` gave up on nodes that were still making the bundle

## How it showed
`AuditorIT` failed once on a slower machine, since no bundle had been saved. The test had dropped the command's own message, so **that this was
the cause there is an inference.** The test now fails at that step, with its output.

## Cause
The command had the 15 s of every other request, but one node gathers a bundle and a majority then gathers it again. For 50,000 revokes that took 6 s on
four crowded cores. With the nodes on one core beside six spinning processes, it failed with "no answer within 15000 ms" and three healthy nodes. A second
try starts from nothing, so on a busy cluster it never succeeded without `--timeout`.

## Fix
This command's default is five minutes. The cost is that it also waits that long for a cluster that is down. To have the client wait for as long as a healthy
node has the request would be better, but would change what `patience` means for every caller. There is no test of this beyond the run above.
