# One patient's hold refused another's cached value

## Who found it

An independent tester, a model.

## How it showed

One request had read Ann and then Bob through a cached method. While Ann was held, every request for Bob got 503.

## Cause

An entry has all of its work's tickets. A revoked one made a miss, but a held one made a refusal.

## Fix

A held entry is a miss, in a local cache and in Valkey. The method is then refused only if it needs the held data. The
cache asks `Standing` before it checks, since a refused check would spoil the work even if it were caught.

## Test

`WardIT.aHoldStopsNoOtherPatientsCachedMethod` failed with the starter of 0.5.0, under both versions of Boot. The
tester's script now holds. `EncryptedColumnsIT` now counts one more miss, during its hold.

## Cost

A held patient's requests reach the database.
