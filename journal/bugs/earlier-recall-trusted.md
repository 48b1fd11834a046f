# An agent trusted the recall before its predecessor

Three of 3,200 new seeds of the simulator completed a receipt over an open effect, or left its component out. Holds were
the first suspect, and had no part in it: seed 478 shows it without them, and CI runs seeds 0 to 399.

A roster's `follows_recall` says that the agent before that roster's own gave its lease back. A new agent hears its
predecessor's roster before it joins, and took the flag for its own. A member whose slot it could not find then counted
as having no lease, and departed at once. It takes an orderly stop, then a crash of the next agent, and a lost slot. No
release had the flag.

The flag now counts only in a roster of the agent's own incarnation. `LeavingTest` has the case, and failed without the
fix. The bug is planted as `earlier-recall-trusted`.
