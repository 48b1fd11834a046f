# A comment or a quote hid a call that no rollback undoes

## Who found it
A tester, a model, left the nested comment as a lead. A fixer, also a model, reproduced it and found the other forms.

## How it showed
A function had `/* a /* b */ don't */` before its `EXECUTE`, and a revoked row's value stayed in a sequence. So it did
with nested dollar quotes, with `'"' || setval(...) || '"'`, with a comment before a call's arguments, and with `t.f`
for `f(t)`.

## Cause
[The search](hidden-call-keeps-revoked-value.md) read SQL by patterns that differed from the server's rules. After one
misread quote, code passed for a constant or a name.

## Fix
The pattern for constants is made for the source's own dollar tags, and for comments four deep. What it cannot read to
the end counts as computed. Words are collected whatever quotes stand around them.

## Test
`EscapesIT.noCommentOrConstantHidesComputedSql` and `noSpellingHidesACall`. All 13 cases failed before.

## Cost
None showed for a short query: 2,000 searches took 511 ms before and 452 ms after, on a busy machine. Reading a function
of 1,700 characters that says `EXECUTE` rose from 0.3 to 0.7 ms.
