# A column that was named like a protected table stopped a service

## Who found it
An independent tester, a model. The fix of [cached formulas](cached-formula-serves-revoked.md) caused it.

## How it showed
A cached entity with the formula `(select r.note from region r)` was refused at start-up, because `note` was protected.

## Cause
Every word of a formula counted as a table's name.

## Fix
`SqlSources` keeps only the words of a `FROM` clause and the names of called functions. Every word still counts in a text
that has a comment, a dollar sign, a backslash or a function that takes SQL as text.

## Test
`SqlSourcesTest`, and the case `sound` of `WiringIT`. Neither was run without the fix. It costs nothing after start-up.
