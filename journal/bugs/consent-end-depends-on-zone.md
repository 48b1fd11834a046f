# A Consent's last day ended at another time on each machine

## Who found it
A model, by reading.

## How it showed
Two loaders in different zones gave one date two ends.

## Cause
Each process used its own time zone.

## Fix
The first reader that is given no zone stores its own in the log, and all others use that. `--zone` and the
interceptor's `inZone` still override it.

## Test
`ConsentIT.machinesInTwoZonesGiveADateTheSameEnd`. I made no run of it without the fix.

## What failed, and what is left
My first idea was UTC everywhere. On paper, that shortens existing grants in the west at the upgrade, and in the east it
refuses a Consent that is dated today.

## Cost
Up to four more calls for each load, and for a server's first write. A token with the role `admin` may read that one
record.
