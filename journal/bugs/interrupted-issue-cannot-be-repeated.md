# An interrupted join or issue could not be repeated

## Who found it

A tester, a model, who killed the commands.

## How it showed

`credential join` refused its own half-written directory. After `node issue`, every command that lists the nodes failed.

## Cause

A certificate passed for a finished enrolment, and each directory under `nodes/` for a whole node.

## Fix

`credential join` goes on while `joining.key` is there. A new node's directory appears with a marker in it, which is
deleted last. Until then other commands pass over it, and a repeat fills it again. Passing over any directory without
`node.json` was rejected, since a damaged one would then lower the quorum of new keys.

## Test

`ClusterDirectoryTest` breaks off `node issue` after the certificate. Only the tester's script covers `credential join`.

## Cost, and what is left

An interrupted `credential issue` still has to be withdrawn and moved away, as its message says.
