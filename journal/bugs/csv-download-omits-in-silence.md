# A download that is not NDJSON left a patient out without saying so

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

I had concluded that nothing else was left, because the body may hold only records. That was wrong: the handler knows its format, and can say how such a body ends. `writeAll` is now
refused with 406, before its first byte, unless the count has a place: NDJSON's last line, a trailer that the reader asked for, or the handler's `closingLine`. A service behind the
sidecar sends a header for that. Compressed NDJSON was silent too, and is refused in the same way. The header with a part of the count is gone.

Refusing only once a record is really left out would have spared handlers the upgrade, but they would then first fail during a breach. The refusal did break our own pipeline example,
which needed one line.

## Test
`BulkExportIT.aReaderThatTakesNoTrailersIsToldOfAPatientWhoIsLeftOutLater` was an expected failure, and now finds the count in the closing line.
`aDownloadThatCouldNotSayWhatItLeftOutIsRefusedBeforeItsFirstByte` is new.
