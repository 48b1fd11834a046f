# A pipelined grant closed a newer hold

## Who found it

A model tester of [an earlier fix](old-caller-cannot-grant-after-connector-hold.md), before its release.

## How it showed

A delayed grant that was pipelined behind another request closed a hold which was placed meanwhile.

## Cause

A request of HTTP/1.1 was taken to be newer than the reply before it.

## Fix

Such a reply no longer counts.

## Test

`HoldCallsTest.aPipelinedRequestIsNoNewerForFollowingAReply`.

## Cost

Such a caller may get 429, and must send its request again.
