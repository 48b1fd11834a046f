# A sidecar's stop killed an idle Python worker

## Who found it

A model tester, on the running programs of 0.5.0 (SC11).

## How it showed

The worker had forked and timed out in one `write`, seven seconds earlier.

## Cause

An exception skipped `disarm`, and the child kept the armed pipe open.

## Fix

`disarm` runs on every way out.

## Test

`test_a_write_that_is_cut_short_leaves_a_childs_marker_disarmed` in `calls.py`.

## Cost

None.
