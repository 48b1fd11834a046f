# P15: `deriveFrom` missed the job's ticket

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A summary of a note that the job had just changed or added served the job's text after its revoke.

## Cause

A changed input gains its ticket only at the flush, and the object that `save` merged has none.

## Fix

`deriveFrom` settles each changed input first, follows a merged object to its managed copy, and refuses an input with no
tickets.

## Test

`JobsIT.aRowThatIsDerivedFromAnUnflushedInputGetsTheJobsTicket`. It failed on 0.3.0 under both versions of Boot, and
passes now. The tester's script, rerun under Boot 4, exits with 0.
