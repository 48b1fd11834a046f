# The proxy misjudged the end of a body with a content coding

## Who found it
An independent tester, a model, during work on release 0.4.0. These were leads, with no script.

## How it showed
A per-line body that ended with its connection passed as whole with its last line cut, if its coding was `Identity`, or
was gzip and the cut came between two members. An empty gzip answer, or a 304, got 500.

## Cause
Any coding but `identity` in lower case was taken to mark the body's end, and a gzip header was always expected.

## Fix
Only a length or chunks mark the end, so any other body must end in a line break. An answer that is known to be empty is
not decoded. A cut exactly at a line break still cannot be seen in such a body.

## Test
`ProxyIT.aContentCodingDoesNotShowThatABodyIsWhole` and `anEmptyAnswerMayNameGzip`.
