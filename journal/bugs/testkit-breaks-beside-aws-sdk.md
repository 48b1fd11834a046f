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
