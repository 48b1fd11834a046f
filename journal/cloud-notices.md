# Leaving on a cloud's notice

## The problem
A host that vanishes holds every receipt for 4.4 s, so one such loss in seven minutes decides the p99. Clouds announce most of their stops, and
[the drain](draining-hosts.md) existed, but someone had to run it.

## Where it runs
| Option | Verdict |
| --- | --- |
| On the agent's event loop, with its Netty | A bug or a flood there would delay every receipt, and embedded agents would need a JSON library. |
| A script in `deploy/` that runs `agent drain` | It could not tell its own drain from an operator's, and each drain would start a JVM. |
| **A thread of the `agent` command, which shares only a file with the agent** | Built. It uses `HttpURLConnection`, since the JDK's newer client brings a thread and a selector. |

## Whose drain it is
I first meant to write the owner into the `draining` file. An operator who drains a host that a notice has drained would then have to take the file over,
while the agent renames it and the watcher deletes it. A third file, `notice`, has no such race: the host drains while either kind exists, and the watcher
touches only its own. An agent of 0.5.1 does not know that file, but only the serving agent watches.

## What counts
- **An answer that is not understood is a failure, and a failure changes nothing.** Taking it for "no event" would put a host back in service seconds before its end.
- **Three minutes ahead.** AWS and Azure announce some events days ahead, and a drain takes 5.5 s at most. Three minutes covers a spot machine's whole notice. The cost: an
  event on Azure that someone approves early may start before the host has drained. The agent approves none, since that starts it on every machine that it names.
- **Azure tells each machine of its neighbours' events,** so the agent compares the names with its own. A `Freeze` counts, since a pause of seconds is a silent host.
  Its documents say that a started event may strike again until it leaves the list, which takes about ten minutes, so the host stays drained for that long.
- **Google's notice of a stop has no time,** and comes an hour ahead on machines with GPUs and up to seven days ahead on some confidential ones. The host drains at once.
  Its live migration usually pauses a machine for under a second, and is not worth a minute's drain.

The formats come from Azure's page on Scheduled Events, Google's on maintenance notices, and AWS's on spot interruptions and the source of its own termination handler.

## Not tested
No real cloud was asked. `NoticeWatcherTest` and `NoticeIT` use mocks on loopback, which we wrote from the same documents. A service that sends its answer a byte at a time
holds up the watcher, though nothing else.
