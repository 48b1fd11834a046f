# Open: a push dials only its receiver's first address

## Who found it

A tester, a model, who tried other systems' bug reports on 0.6.0.

## How it showed

A receiver's name had two addresses, and the first refused connections. It got no event, although curl reached it.

## Cause

The JDK's HTTP client dials one address. By the code, calls to an issuer and to a witness do the same.

## Fix

None was built. These were weighed on paper. Putting the chosen address into the URL needs the `Host` header, which that
client forbids without a system property. A resolver of our own would affect the whole process, and is bypassed by a
hosts file. Vert.x takes an address beside the name, and is the one to try, but it ignores the JVM's settings for a
proxy.

## Test

The tester's script, as an expected failure.

## Cost, and what is left

Use a name whose first address answers.
