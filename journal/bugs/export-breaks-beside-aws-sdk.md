# The export server answered nothing beside the AWS SDK

## Who found it
A model that followed the manual's advice to stream S3 objects through `fenceline-export`.

## Cause
We depend on Netty 4.2, and the SDK on 4.1. Maven chooses a version for each of Netty's modules by itself, and 4.2 moved classes between them, so the application got a mixture.
Our tests had only used Spring Boot's list of versions, which makes them all equal.

## Options
- Depending directly on every module makes ours win only against libraries that lie deeper in the tree. gRPC's lie as near as ours, and winning forces 4.2 on the others.
- Telling users to import Netty's list of versions is a warning, and no fix.
- **A renamed copy inside our jar,** as the client has. Two of Netty's types were in our API, so it breaks callers: `withTls` now takes the JDK's `SSLContext`, and `headers()` returns
  a class of ours with the same common methods.

The first build also packed BoringSSL for five platforms, 15 MB before compression, which came in through the test kit. It is excluded.

## Test
`ReleaseIT.theLibrariesWorkBesideTheAwsSdkSpringBootAndGrpc` builds a project from the release with no list of versions. The SDK's Netty client reads from our server and from Spring's,
and gRPC connects. The finder's script shows the bug on 0.4.0 and holds now. The new test was not run against the old jar.
