# P21: half an export looked whole

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

With a catch-all exception handler, or with no error page, a cut export ended as a clean 200.

## Cause

A refusal reached the response only if it got out as far as the filter, and the response was finished before Tomcat
could cut it.

## Fix

A lost lease in a part, a refusal that leaves the handler, and an error that nobody has reported each reset the
connection.

## Test

`ChartsIT.halfAnExportNeverLooksWhole`. It failed on 0.3.0 under both versions of Boot, and passes now. The tester's
script, rerun under Boot 4, exits with 0.

## Cost

An export that waits out a lost lease by itself is reset too.
