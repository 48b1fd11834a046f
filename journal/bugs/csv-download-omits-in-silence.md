# Open: a download that is not NDJSON leaves a patient out without saying so

## Who found it
A reader of the manual of release 0.3.0, a model, who found that two pages disagree.

## How it showed
An export is promised to say when it leaves out a revoked patient. A CSV body has no place for the count, and a reader
that did not ask for trailers gets none.

## Cause
The headers have gone before the last record is checked.

## Fix
The header `Fenceline-Left-Out` now counts the records that were left out before the first bytes, if the reader will get
no count at the end.

For a later one, HTTP leaves a trailer or a broken download. Sending the trailer unasked was tried. Java 17's client
then fails with `CR expected`, and those of Java 21 and 25 drop it, so none of the three is told.

Breaking off was tried too, at the very end, after every valid record had been sent. The source was 300 records in three
calls of `writeAll`, with one revoked record in the third. Java's client, curl and Python's `http.client` each finished
10 of 10 downloads without the change, and 0 of 10 with it. A retry meets the same revoked record, so one revoke took
the other 299 patients' data from those readers for as long as the source kept it. That is worse than the missing count,
and was dropped.

Nothing else is left. Such a reader sees the headers, the body and whether the download succeeded. The headers have gone
before a revoke that comes during the download, and the body may hold only the valid records. So either the download
fails, or it looks like one from which nothing was left out. That half stays a known issue.

## Test
`BulkExportIT.aReaderThatTakesNoTrailersIsToldThatAPatientWasLeftOut` was an expected failure, and passes.
`aReaderThatTakesNoTrailersIsToldOfAPatientWhoIsLeftOutLater` is an expected failure.
