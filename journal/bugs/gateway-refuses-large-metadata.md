# SC10: an open path could not be longer than 1 MiB

## Who found it

A model tester.

## How it showed

A capability statement of 1.5 MB on the manual's `--open-path` got 502.

## Cause

The gateway treated the path as a response that the service had labelled `none`, which is read whole.

## Fix

A longer response on an open path is streamed. The limit stays for the service's own label, which is promised.

## Test

`GatewayIT.anOpenPathMayBeLarge` was an expected failure.

## Cost

None is known.
