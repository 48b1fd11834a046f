# TB5: an expression is put down to another column

## Who found it
An independent tester, a model, who tried the first version of these fixes.

## How it showed
`SET changed = now()` dropped the old ticket of a row whose other date was today. The fix for T23 caused it.

## Cause
Any expression was cast to any column's type, and the column that was really set was excused as a time or a key.

## Fix
A cast must stay within a category of types, and times take their expressions first.

## Test
`RowTicketsIT.aColumnThatIsLeftOutIsNotPutDownToAnothersValue`. It passes, and was not run without the fix. The finder's
script was not run again.
