# Fixed: `verify` said too much of a case

A tester, a model, found both by reading.

**An older report of erasure passed for the whole case.** Both verifiers compared only its case with the bundle's. A report from before the case had grown still said that
every store had erased it. They now refuse one that stops before the bundle's last revoke. A later one is fine, since it covers more. `StatedPurgeIT` has it.

**A zip that lacked its first or last parts got "none was dropped since the export".** No part says how many there were, and such a file is exactly what an export with `--from`
or `--until` gives, so it cannot be refused. The names in the zip are unsigned, and would catch only accidents. `verify` now says that none of that range was dropped,
and that the file may be only part of the case. `BreachDayIT` has it.

Two further leads needed no change. `watch` already prints `complete through N` only after the events up to N. A confined token can file its own revokes under any case,
as the manual says. Each receipt names its requester, and `verify --rows` lists them as extra, so no answer is wrong.
