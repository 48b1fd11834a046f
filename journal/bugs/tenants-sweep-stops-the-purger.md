# A tenant's sweep kept a Python purger from its turn

## Who found it

A model tester, on the running programs.

## How it showed

A tenant's Python workers saw only their own rows of a table, and another worker saw all. Other tenants' revoked rows
stayed stored for over 150 s, against about 11 s without those workers.

## Cause

A purger skipped a table that any process had swept lately, even if a policy had hidden most rows from that process.

## Fix

A table that has policies of its own is never skipped. To count only the sweeps of a role that sees every row would have
failed tables whose tenants each purge their own rows.

## Test

`PythonIT.aSweepThatAPolicyMayHaveNarrowedKeepsNoOtherFromItsTurn` failed without the fix.

## Cost

Each Python process sweeps such a table, for at most a tenth of its time. Not timed.
