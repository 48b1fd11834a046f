# A restore accounts for every kind of state

## The problem

Release 0.6.0 added stores, issuers, pools and hosts that are set aside. `restore` had a list of what to name among a
survivor's last requests, with silence as its default, and none of the four was added to it.

## What was chosen

The default is turned round. `LastRequests` has a case for each kind of request, so a new one does not compile, and it
names any setting that it does not know to be void.

Applying every last request was rejected. A lift or a readmission that was never accepted would give access back. Even a
host's setting aside is only named, since a recovery applies what it owes at its opening, which could undo a readmission
from before that. A withdrawal is applied, since nothing ever takes one back.

`KindsOfStateIT` has one list of kinds. It takes them through a restore and a recovery, each from a backup and from a
survivor, and then makes each that is kept the survivor's last request. It fails if the ledger has a kind of row, or the
filled cluster a setting, that the list lacks. Several kinds of row share one probe, such as the nine that hold grants,
so the list forces a decision and does not prove each row.

## What it found

The list of holds broke its own OpenAPI schema after a recovery, since the recovery's hold has an empty target. No test
had read that list over plain HTTP then.

## What it did not find

A tester found that [a survivor's history can be ahead of its rows](bugs/survivors-history-is-ahead.md). The list's
nodes are idle when they stop. That is the second time that an idle source has hidden this fault.

## Not tried

A reviewer proposed to void a node's mark after a pause of over 5 s, against [old images of
memory](bugs/restored-memory-skips-the-gate.md). It was neither modelled nor built. It makes every long pause beside a
dead node wait for an operator, and leaves shorter steps back as they are.
