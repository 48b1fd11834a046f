# A function of a table's row type is lost

Open, and found by a model. `protect` renames the table, and its row type with it. A function `heading(results)` then takes `results_stored`, so `SELECT heading(r) FROM results r` finds none.

None of these was built. A refusal in `protect` would also stop every migration of a table whose trigger passes `NEW` to such a function, which works today. A second function for the view's type must copy its owner and
its grants, and be dropped before each migration drops the view. An implicit cast would put the name `results_stored` into the definitions that a migration runs again after it has renamed that table.
