# KA8: an acknowledgement counted although its attempt was refused

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A transactional listener acknowledged, its commit was refused for the lease, and a stop during the outage lost the job.

## Cause

The listener had the container's own acknowledgement.

## Fix

It gets one that holds each word back until the attempt is known to count.

## Test

`JobsIT.aRefusedAttemptsAcknowledgementDoesNotCount`. It failed on 0.3.0 under both versions of Boot, and passes now.
The tester's script was not rerun.

## Cost

Under `MANUAL_IMMEDIATE` the commit comes when the listener returns, and not when it acknowledges.
