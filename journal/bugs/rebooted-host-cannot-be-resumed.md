# A rebooted host could not be resumed

## Who found it

A tester, a model, who tried other systems' bug reports on 0.6.0.

## How it showed

The cloud still listed the reboot that had happened. A second after `agent resume`, the host drained again.

## Cause

Each poll placed the notice anew.

## Fix

The watcher places it only for an event that is new to it. An event of AWS is told apart by its id.

## Test

`NoticeWatcherTest.aResumeLastsUntilTheNextNotice`.

## Cost, and what is left

An agent that starts while the event is listed drains once more.
