# A retry carries another grant's data

## Who found it

A model that tested the running system.

## How it showed

A listener copied a protected row into its job's object and a header, and threw. The retry topic stored both under the
job's ticket alone, and a new process exported them 14 s after the row's receipt.

## Cause

The starter blanked the exception of such a call, but gave the error handler the record that the listener had changed.

## Fix

The record gets its headers back, and its key and value are deserialized again. Adding the row's ticket to the letter
was rejected, since its revoke would then drop a valid job.

## Test

`JobsIT.aRecovererIsGivenTheRecordWithoutWhatItsListenerFilledIn`.

## Cost and what is left

A listener's consumer keeps a second copy of the last poll's bytes, unless its values are strings, numbers or UUIDs.
That was not measured. The record's final fields are set by reflection. An object that an interceptor has put in a
value's place is not restored.
