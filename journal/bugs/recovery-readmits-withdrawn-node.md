# Open: a recovery readmits a withdrawn log node

## Who found it

A model tester, on the running programs.

## How it showed

A node's credential was withdrawn, and the log was later recovered. That node was a member again, and its directory had
new keys and the data. The command exited with 0, and told the operator to copy each node's directory to its machine.

## Cause

`ClusterFiles.refound` takes every directory in `nodes/`. Only hosts and feeders are compared with the withdrawn
credentials.

## Fix

None was tried, since it was found too late to be tested. `Recover.run` knows the withdrawn credentials before it
changes anything. It could refuse there if a node's certificate is among them, and say to move that directory away.

## Test

There is none yet. The tester's script showed it twice in two runs, and passed with the directory moved away.

## Cost

None.
