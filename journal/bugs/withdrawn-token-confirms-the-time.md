# A withdrawn token confirmed the time

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

A follower was paused while an administrator's token was withdrawn. That token then sent `PUT /v1/time` there and got
200. The clocks were ahead, so a grant that was only held was revoked for good.

## Cause

The call went to the leader without the caller's token, and the follower had judged it by its own stale settings.

## Fix

`Service.confirmTime` takes a `Caller`, as `submit` does, and the leader refuses it.

## Test

`WritesTest.aFollowerThatLagsTakesNoneFromATokenThatHasJustEnded`, which tries every write.

## Cost, and what is left

Not timed.
