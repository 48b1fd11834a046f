# A case in a URL was signed as another

## Who found it

A tester, a model, on the running programs of 0.5.0.

## How it showed

`?case=Störung-14` was signed as other characters, both as typed and in Latin-1 escapes. The case's bundle then lacked
those revokes.

## Cause

The query was decoded leniently, unlike a body.

## Fix

A query must be ASCII, and its escapes must be UTF-8. Any other gets 400 before anything is done.

## Test

`RefusalTest`. It was not run without the fix. The tester's script holds.

## Cost, and what is left

A caller that sent such characters unescaped must escape them.
