# A test's server gets a port that an earlier case has declared

## Who found it

The full CI, on 37e5870b.

## How it showed

In `ClientsIT`, a `sendAsync` with no permit was not refused. The class then passed 24 of 24 runs on that commit, and 24
of 24 on a734c9eb.

## Cause

The test is wrong. Four cases declare their server's address to the gate, for the life of the JVM. The log shows port
41589 first in one of those, and again in a later case whose send with no permit went unrefused. The gate rightly lets
such a write through to a declared address.

## Fix

Every test's server now takes its port from `FreePorts`, which never gives one twice ([steady-ci](../steady-ci.md)).

## Wrong turns

It first looked like a race in the gate, and was listed as a leak until the ports in its log were compared.

## Test

`PortsLintTest` refuses port 0 and fixed ports in any test.

## Cost

[The mends of that commit were taken out](../fixing-0.5.0.md#the-mends-that-were-taken-out) for a while, though they had no
part in it.
