# The test kit and an embedded agent did not start beside the AWS SDK

## Who found it

A tester, a model, with a Maven project that named the SDK and either artifact.

## Cause

The SDK brings Netty 4.1, and we bring 4.2. Maven takes the nearest version of each module, and the SDK's were nearer
than most of ours, so the class path had modules of both.

## The options

| Option | Verdict |
| --- | --- |
| Shade Netty, as the client and the export server do | It would end every such conflict. But the agent, the kit and the client would have to share one shaded copy, since `Credential` and the HTTP types pass Netty's and Vert.x's classes between them. It was not tried. |
| Name every module that the SDK uses in both artifacts' own POMs | Chosen. Ours are then nearer, and the SDK runs on 4.2. |

## Test

`ReleaseIT` builds a project for each of the two from the release's repository, starts it, and has the SDK's Netty client
read from loopback.

## What is left

A BOM that pins 4.1, or a library that names 4.1 directly and is listed first, still wins. The manual says to import
Netty's own BOM then.

## The other artifacts

Twelve artifacts were then resolved by Maven behind each of five neighbours: the SDKs of AWS, Azure and Google, gRPC, and Spring Boot 3's BOM. A throw-away program listed the references that resolve when the artifact is
alone, and no longer do. The Spring starter and the Keycloak provider were left out, since their own tests run them in their hosts.

| Pair | What happened | Now |
| --- | --- | --- |
| The verifier and Azure | Jackson's annotations were 2.18 under databind 2.23, and writing a report failed | Its POM names all three modules, and it ran |
| The kit and Azure | The agent got no lease. The classes of tcnative, the DNS resolver and the native libraries were Azure's | Its POM and the agent's name them, and the kit ran |
| The kit and AWS or Azure | SLF4J was 1.7, which lacks `atWarn`. The kit starts without calling it | Its POM names 2.0 |
| The kit behind gRPC | It failed to start on Guava for Android | The two are equally near, so the kit must be listed first |
| The kit or the agent under Spring Boot 3's BOM | Netty is pinned to 4.1 | As before |

The list of references missed the native libraries, which only a run showed: after the classes were mended, it was empty and the kit still got no lease. No test has Azure's SDK, which the build does not otherwise need.

Spring Boot 3's BOM is still open, and no fix was built. A consumer's BOM overrides whatever our POMs name, so only shading is left.
