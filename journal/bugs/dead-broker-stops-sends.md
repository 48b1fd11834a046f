# KA2: a dead broker stopped sends that had a new leader

## Who found it

An independent tester, a model, who ran a real service on 0.3.0.

## How it showed

A send hung for 120 s and failed, with a live leader there.

## Cause

The probe of the old leader's clock waited for a leader of its own topic, which only that broker can be.

## Fix

A probe ends when its topic has no leader, and the send starts again. One run of the test showed a second hang: an idle
admin client wakes only for the deadline of a call, so a question to a frozen broker took the whole of
`delivery.timeout.ms`. Each such call now ends after 2 s, and the send starts again. The test meets that case only when
the client happens to ask the frozen broker.

## Test

`ThreeBrokersIT.aSendGoesToTheNewLeaderWhileTheOldOneStaysDown`. It failed with the fix taken out, and passes now. The
tester's script was not rerun.
