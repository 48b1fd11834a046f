# A backup hung if its node was missing from `client.json`

## Who found it

A model tester. It was one of the `untraced-stops`.

## How it showed

`fenceline backup n5` said nothing for minutes. It repeats on five real nodes whose `client.json` lists four.

## Cause

The client queues a call for one node until that node answers, and a backup's patience is ten minutes.

## Fix

Any call for one node now fails, and names the remedy, once every listed node has given another name. While a listed node
is down, it may be the one that was meant, so the call still waits for its `--timeout`. A shorter wait would fail a
backup that meets a reboot.

## Cost

None is expected. It was not timed.

## Test

`ClientFailoverTest.aCallForANodeThatIsNotListedFailsOnceEveryNodeHasGivenItsName` failed without the fix.
