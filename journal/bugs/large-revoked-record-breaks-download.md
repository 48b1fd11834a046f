# The revoke of a large record breaks off a download

## Who found it

A fixer, a model, who listed it as a known issue.

## How it showed

A download of many patients was reset when one record was revoked while it was in the socket.

## Cause

TCP can take bytes out of its send queue only by a reset.

## Fix

None is possible for a body of plain bytes. A record that is larger than the reader's window cannot leave at once, so a
revoke can find the reader with its start. The rest must never arrive. The body can then only go on without it, or end.
If it goes on, the reader sees the same bytes as for one whole record that is made of that start and the next patient's
data. That is a wrong answer, whereas a reset is seen, and the download can be resumed.

Giving the kernel only what the reader has room for would keep the send queue empty, but does not change that. Ending
the cut line would serve NDJSON, but that line is no JSON, so a reader would fail there just the same.

## Test

`ExportIT.aRevokeOfALargeRecordLeavesTheRestOfADownload` is an expected failure.
