# A function of a table's row type was lost

## Who found it
A tester, a model. `protect` renames the table, and its row type with it. A function `heading(results)` then took `results_stored`, so `SELECT heading(r) FROM results r` found none, and `protect` itself failed if a view made that call.

## The options

| Option | Verdict |
| --- | --- |
| A refusal in `protect` | It would also stop every migration of a table whose trigger passes `NEW` to such a function, which works. |
| A second function for the view's type | It must copy the owner and the grants, and be dropped before each migration, along with every view that calls it. |
| An implicit cast from the view's type to the table's | Chosen. It serves every function, arrays too, and goes through text, so it needs no function of its own. Only tables with such a function get it. |

The cast had been turned down once, because the server spells it out as `::results_stored` in the definitions that a migration runs again after it has renamed the table. No order of renames has both names at once,
so `with_cast_to` rewrites that name in the text. A string constant in such a definition that holds `::results_stored` would be rewritten too.

A function that is made after `protect` has the view's type, and always stopped migrations with the server's error about dependencies. That error now names the remedy.

## Test
`RowTypesIT` has a dropped column, a value with quotes and brackets, an array of rows, a view and a trigger across two migrations, and the remedy.
