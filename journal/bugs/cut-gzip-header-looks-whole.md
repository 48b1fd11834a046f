# The proxy took a cut gzip header for the end of the body

## Who found it
An independent tester, a model. An earlier one had suspected it.

## How it showed
A body of two gzip members was cut 1 to 9 bytes into the second. The reader got status 200 and half of the records.

## Cause
The JDK's `GZIPInputStream` takes a header that it cannot read for the end.

## Fix
`WholeGzip` fails unless the last member's trailer is the last thing in the body. So a body with padding after its last
member is now broken off too.

## Test
`ProxyIT.aBodyThatEndsInsideAGzipHeaderBreaksTheDownloadOff`, which failed without the fix.
