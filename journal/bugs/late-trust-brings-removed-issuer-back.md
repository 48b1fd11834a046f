# A late copy of `issuer trust` brought a removed issuer back

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

The command met a slow link, repeated its request at another node and succeeded. An administrator removed the issuer.
The first copy then arrived, and that issuer's people signed in as administrators again.

## Cause

Unlike the other settings, an issuer took no idempotency key.

## Fix

Both calls take a key, and the Java client sends one. The key covers the call's body and not the log's request, whose
revision differs between copies. A call that would change nothing is logged all the same, or the log would never learn
its key. See [the note on authorising writes](../authorising-writes.md).

## Test

`WritesTest.aLateCopyUndoesNoLaterChange`.

## Cost, and what is left

A call that changes nothing costs an entry. A caller that sends no key, as the command of 0.6.0 does, needed
[a further fix](keyless-issuer-change-can-come-late.md).
