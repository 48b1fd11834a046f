# A leader that could not be dialled stayed for 2 s

## Who found it

A developer, a model, in a run of `box-leader-loss` on 32 quiet cores.

## How it showed

The leader was replaced after 1,967 ms, where three earlier runs had taken 721 to 750. That is the time of the older rule, which waits for the connections to close. So the
judge had given no verdict.

## Cause

The run's logs do not show the judge's trials, so these two causes are from reading it, and each is reproduced on a fake clock.

- The first trial begins once a link has waited for 300 ms, and wins only if that wait is by then longer by three times the trial's own. A trial of over about 15 ms therefore
  lost, however dead the link. A follower's first trial runs cold code. After a loss the next came 500 ms later, which made 1,100 ms in all.
- A trial also counted as lost if the backlog was by then over twice its bytes. The backlog is that of whichever follower completes the majority, and may be 40 bytes at one look
  and 400 at the next. With such a backlog the judge never gave a verdict.

## Fix

A trial that wins with too few bytes counts neither way, and no verdict follows from it. After a loss against clogged links, the pause is twice the trial's time, within 50 and 500 ms.
A network that is slow everywhere thus gets about as few trials as before.

## Test

`ServiceJudgeTest.aBacklogThatVariesGivesSuchALeaderNoMoreTime` and `norDoesAFirstTrialThatEndsBeforeTheWaitIsLongEnough` failed before the fix.
`onlyTrialsThatCarryTheBacklogCanWin` keeps the leader of a network that loses every large packet.

Three nodes on three saturated cores gave their verdicts after 0.7, 1.6 and 0.8 s before the fix, and after 0.7, 0.8 and 1.4 s with it. That shows no gain. Trials are probably slow there, and a slow trial
rightly needs a longer wait to win.
