# A standby gave up when another agent made the lock file first

## Who found it
CI, in one run of `DirectoryIT.standbyOutlastsTheAgentsOwnRestart`. The lead engineer, a model, traced it.

## How it showed
The host's files were removed, so the agent restarted itself while its standby tried for the directory. The standby ended
with `FileAlreadyExistsException` for `agent.lock`. Nothing was lost.

## Cause
Each looked whether the file existed, and then created it. The slower one failed, and a standby waits only on a directory
that is in use.

## Fix
An agent creates the file without looking, and takes one that exists. The lock alone decides. The other places that create a
file exclusively in this way either mean to refuse one that exists, or have the name to themselves.

## Test
`HostResourcesTest.ofTwoAgentsThatMakeTheLockFileAtOnceOneFindsTheDirectoryInUse` runs the race 1,000 times, and failed
without the fix.

## Cost
None.
