# TB8: an upsert fails on some JSON

## Who found it
An independent tester, a model, who tried the first version of these fixes.

## How it showed
A `json` value with an escaped NUL failed. The fix for T8 caused it.

## Cause
Each proposed row was noted as `jsonb`.

## Fix
It is noted as text, and converted only on a conflict, as before.

## Test
`RowTicketsIT.anUpsertStoresJsonThatJsonbCannotHold`. It passes, and was not run without the fix. The finder's script
was not run again.
