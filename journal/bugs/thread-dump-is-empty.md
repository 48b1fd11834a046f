# M55: a thread dump was empty

## Who found it
A reviewer, a model, who read the manual and the code of release 0.3.0.

## How it showed
`jcmd Thread.dump_to_file` left an empty file.

## Cause
The JDK writes it from Java, with no permit.

## Fix
It passes like a log.

## Test
`LogsIT.threadDumpIsWrittenLikeALog` failed with the jar of 0.3.0.
