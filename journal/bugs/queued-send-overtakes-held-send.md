# A queued send overtakes a held one of its key

## Who found it

A model that tested the running system.

## How it showed

The next topic got the jobs of a key in the order second, first, second.

## Cause

Only the sends with the held ticket left the queue.

## Fix

The later sends of the same key now fail with it. A sender's turn is also checked as it joins the queue, and after it
has waited for the queue, since a send could pass its first check just before the failure.

## Test

`OffsetsIT.norDoesAQueuedSend`.

## Cost and what is left

Each send has one more check, which was not measured.
