# Open: a grant that an earlier release dated early keeps that date

## Who found it

The developer, while fixing [the cause](slow-host-clock-revokes-newer-grant.md).

## How it showed

It was not shown on running programs. A denial from within the host's error before such a grant would still revoke it.

## Cause

The row has only the date, and nothing of how wide its request's interval was.

## Fix

None. Doubting every older date would turn each denial of an older grant into a hold, for years.

## Test

None.

## Cost, and what is left

Preview a load with `--dry-run` if a host's clock was behind.
