# P13: a filter sent a part of an export after its revoke

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

Behind `ShallowEtagHeaderFilter`, Ann's row arrived 5.2 s after her receipt.

## Cause

A part's tickets were learnt only from a write that reached the response during the part.

## Fix

If a filter has put its own stream before Tomcat's, and nothing of a part came through, the whole response is held to
that part's tickets.

## Test

`ChartsIT.aPartThatAFilterKeepsIsNotSentAfterItsRevoke`. It failed on 0.3.0 under both versions of Boot, and passes now.
The tester's script, rerun, exits with 0.

## Cost

Such an export is limited to 4,096 tickets.
