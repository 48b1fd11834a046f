# One fast host made a newer denial pass for an older one

## Who found it

A tester, a model, on the running programs of 0.6.0.

## How it showed

A patient's grant was revoked and made again while a host was an hour ahead. A later denial neither revoked nor held it.

## Cause

The loader asked whether the grant had been revoked since the denial, and a search answers by the late edge of a
receipt's time.

## Fix

A revoke counts only if its early edge is later too, or if [the grant that
followed](slow-host-clock-holds-newer-grant.md) is surely newer than the denial.

## Test

`WrongHostClockIT.aNewerDenialEndsAGrantThatWasMadeAgain` fails on 0.6.0. The tester's script now holds.

## Cost, and what is left

Events within a second of each other are ordered as before. The opposite question still goes by the late edge, so [a
newer permit can be refused](fast-host-clock-refuses-newer-permit.md).
