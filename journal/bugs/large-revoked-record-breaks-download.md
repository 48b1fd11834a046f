# The revoke of a large record breaks off a download

## Who found it

A fixer, a model, who listed it as a known issue.

## How it showed

A download of many patients was reset when one record was revoked while it was in the socket.

## Cause

TCP can take bytes out of its send queue only by a reset.

## Fix

None, and no code was tried. Giving the kernel only what the reader has room for would keep the queue empty, but the
reader would then have the start of the record. A body of plain bytes cannot say that a record was cut, so the next
patient's bytes would pass for its end. That is a wrong answer, whereas a reset is seen and the download can be
repeated. Holding a whole record until the reader's window has room for it fails for any record that is larger than the
window.

## Test

`ExportIT.aRevokeOfALargeRecordLeavesTheRestOfADownload` is an expected failure.
