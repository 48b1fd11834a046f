# Open: a download that is not NDJSON leaves a patient out without saying so

## Who found it
A reader of the manual of release 0.3.0, a model, who found that two pages disagree.

## How it showed
An export is promised to say when it leaves out a revoked patient. A CSV body has no place for the count, and a reader
that did not ask for trailers gets none.

## Cause
The headers have gone before the last record is checked.

## Fix
Not tried. A header could count the records that are revoked when the response starts. For a later revoke, the only
other signal is to break off the download, which a second promise forbids.

## Test
`BulkExportIT.aReaderThatTakesNoTrailersIsToldThatAPatientWasLeftOut` is an expected failure.
