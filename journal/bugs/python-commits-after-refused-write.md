# H28: Python commits after a refused write

## Who found it
An independent tester, a model, on release 0.3.0.

## How it showed
A block that caught `LeaseExpired` from `write` committed one of its two rows.

## Cause
`write` forgave Fenceline's own errors and `ValueError`.

## Fix
It forgives only `psycopg.Error`.

## Test
`test_a_refused_write_keeps_the_others_from_committing`. It failed on 0.3.0, and passes now. Its script then exited
with 0.
