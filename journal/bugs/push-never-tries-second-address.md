# A push dialled only its receiver's first address

## Who found it

A tester, a model, who tried other systems' bug reports on 0.6.0.

## How it showed

A receiver's name had two addresses, and the first refused connections. It got no event, although curl reached it.

## Cause

The JDK's HTTP clients dial one address. Calls to an issuer and to a witness did the same.

## Fix

`OutsideHttp` makes the calls of the transmitter, the log nodes and the command. It is Vert.x's client, which takes an
address beside the name, and it chooses that by `Reachable` as our other diallers do. It replaces three set-ups of the
JDK's client. The sidecar has no Vert.x, so its one fetch of an issuer's keys gets a socket that chooses as it connects.

Putting the chosen address into the URL needs the `Host` header, which the JDK's client forbids without a system property.
A resolver of our own would affect the whole process, and is bypassed by a hosts file.

The first version passed its test and failed the tester's script. Vert.x's pool looks an address up again, with its own
resolver, if that still carries its name, and the test's addresses had none. They now have.

## Test

`OutsideHttpTest`, `ReachingSocketsTest` and the tester's script.

## Cost, and what is left

Each call to a name with several addresses first makes a plain connection. Not timed. Vert.x ignores the JVM's settings
for a proxy, so the class passes them on, which no test covers. The sidecar's fetch by plain HTTP, which only loopback may
use, still dials one address.
