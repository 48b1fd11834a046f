# Hosts with a shared home saved their tables in one file

## Who found it

A model tester, by reading the code.

## How it showed

By reading, two hosts with the same path for their host directories got the same default folder.
It has not been shown on the running programs.

## Cause

The folder was named after that path alone. Each agent could then replace the other's file, or append to it.

## Fix

The folder's name also depends on the host's name. No release has written the earlier name.

## Test

`SavedTableIT.hostsThatShareAHomeKeepTheirTablesApart`.

## Cost

Nothing removes the folder of a host that is gone or renamed, since it may be the only record of a revoke. Not timed.
