# A file in UTF-16 was refused with no cause

## Who found it

A tester, a model, who tried other systems' bug reports on 0.6.0.

## How it showed

`signals` and `login` said only "Input length = 1".

## Cause

Each read its file with the JDK's call, whose error names nothing.

## Fix

`UsersFiles.read` reads tokens, keys, certificates and headers. It takes a byte order mark, and otherwise names the file
and the encoding that it needs.

## Test

`UsersFilesTest`.

## Cost, and what is left

Not timed.
