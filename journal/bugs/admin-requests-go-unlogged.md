# O15: small faults of restore and of the log of administration

## Who found it

An independent tester, a model, on the running programs of 0.3.0.

## How it showed

A restore with no nodes exited with 0, and a link to a backup was called damaged. A declaration was logged without its
token's id, and a refusal not at all.

## Cause

Each case had been overlooked.

## Fix

The first is refused and the link is followed. Each refused administrative request with a genuine token is logged.

## Test

`EdgesTest`, whose test fails on the jars of 0.3.0, and `RestoredClusterIT`, whose test was not run there. The tester's
three scripts now exit with 0.
