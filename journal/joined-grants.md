# Joining grants and lookups

## The problem
Each single grant was a line, a call and a log entry of its own, and [one client trailed the peak](bugs/grants-trail-at-long-delays.md) at long delays.

## The design
Grants that wait in the client become one line and one request to the log, under one key. `GrantGroupCall` has the rules.
