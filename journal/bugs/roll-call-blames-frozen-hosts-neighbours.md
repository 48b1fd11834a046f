# A roll call could name a frozen host's neighbours as silent

## Who found it
A reviewer, a model, by reading [the summaries](../summaries.md).

## How it showed
With 40 hosts, followers that lag by 220 ms and one host that freezes after its scan, the signed roll call named 13 or more hosts as silent. No receipt was false.

## Cause
A summary gave only the lowest answer of its hosts. A parent excepted a host that had not answered 500 ms after the parent had a revoke, and the leader calls the
roll after 700 ms on its own clock. With a lag of over 200 ms, the one host therefore hid the others' answers.

## Fix
While its hosts' answers differ, a summary also lists each one's own, 50 to 100 ms apart. So a host's answer reaches the leader whatever its neighbours do. It costs a byte or two for each
host, which the leader reads only in a roll call. The plan was for the leader to wait longer for a living summary. I rejected that on paper: the promise of 1.5 s limits the wait,
so it only moves the lag at which the bug shows, and a merging feeder adds to that lag.

## Test
The simulator's `RollCallTest` fails on cfaf15eb, with and without feeders. `SummariesTest` and `CohortsTest` check each end. `relay.pml` and the planted `summary-shares-answers` check that no host gets another's answer.
