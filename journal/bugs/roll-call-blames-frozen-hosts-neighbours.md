# Open: a roll call can name a frozen host's neighbours as silent

A reviewer, a model, found this by reading [the summaries](../summaries.md).

A summary gives the lowest answer of its hosts. A parent excepts a host that has not answered 500 ms after the parent applied a revoke, and the
leader calls the roll after 700 ms on its own clock. If the parent lags by over 200 ms, one frozen host therefore hides the others' answers, and
the signed roll call names them all as silent. No receipt is false. Before the summaries, only the frozen host was named.

`SummariesTest.evenIfThisNodeLagsByAQuarterOfASecond` is the expected failure. Excepting sooner would pass on healthy hosts whole, since guards
answer only every 250 ms. The fix to try is for the leader to wait longer for a host that a living summary still speaks for.
