# A recovery readmits a withdrawn log node

## Who found it

A model tester, on the running programs.

## How it showed

A node's credential was withdrawn, and the log was later recovered. That node was a member again, and its directory had
new keys and the data. The command exited with 0, and told the operator to copy each node's directory to its machine.
The manual said that it leaves out those that were withdrawn.

## Cause

`ClusterFiles.refound` takes every directory in `nodes/`. Only hosts and feeders were compared with the withdrawn
credentials.

## Fix

`Recover.run` refuses before it changes anything, and names the directory to move. Leaving the node out unasked would
have made a log of two, which survives no loss.

A node that was only removed is still made a member, and so is a withdrawn one in a restore. A restore does not open a
backup's state, and keeps no withdrawal. The manual says of both commands that the directories decide.

A second tester found that the first form of the fix let the node in if its private key had been deleted, since it
loaded the whole credential. Only the certificate is read now, for hosts and feeders too. A backup from before the
withdrawal cannot know of it.

## Test

`RecoveredMembersIT`.

## Cost

One more step in a recovery that follows a node's withdrawal.
