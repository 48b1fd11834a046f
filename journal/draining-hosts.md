# Hosts that go away

## The problem
One silent host holds every receipt for 4.4 s, and a fleet of 2,000 loses hosts all day. An orderly stop
[gave the lease back](leaving-hosts.md) only if every effect ended by itself.

## A stop beside a long effect
| Option | Verdict |
| --- | --- |
| Abort the effect | An agent cannot know that no other will follow, and a restart would then cost a long export. |
| Log the open cells, and let effects start under those tickets alone | On paper. A receipt would call a component's lease expired while it still started work, which the simulator's judge calls false. |
| **Log the open cells after a final recall, under which nothing starts** | Built, and modelled in `linger.pml`. The host's jobs wait for the next agent, as after any orderly stop. |

The log treats the host as silent for just those revokes that change a listed cell (`Doubts`).

The final recall made a host's jobs wait for the next agent, and `LeavingTest` was loosened to allow that. While no agent
runs, either that host's jobs wait or every receipt does, so no rule serves both a departure and an upgrade. But an agent
can see that a standby is waiting. It then stops as it is: jobs go on, and receipts wait for the standby's start, as they
did before. The test has its old limit again, with a standby.

## Work that cannot be placed
A host that caught up named its open work in every receipt, if it had over 4,096 cells or the leader had forgotten the
revokes. Sending unsealed revokes in order would not have helped after a restart or a whole table. Now a report carries up to
100,000 cells, and a receipt that still cannot be decided goes by the host's lease and names nothing.

I got this wrong three times. Repeating those cells in every report made it 253 KB, so they are sent only for 20 ms after the work
ends. And revokes that the agent knew exactly were given cells too, so a leader that had forgotten them dropped the name. The
simulator found that with seed 1500000130. Seed 507 then showed a receipt waiting 5.2 s, for the lease of a host that had
joined after its revoke.

Of seeds 1,000 to 5,499, only 5307 then failed. I took that for the judge's mistake, but it was
[the product's](bugs/evicted-host-passes-for-heard.md).

## The drain
A signal would reach one agent, and its standby would then serve again. So the request is a file in the host directory. It adds
no safety rule, since the host leaves on the ordinary recall, and the abort only hastens that. On an idle local cluster the
command took 0.58 s, with its JVM's start.

A `preStop` hook was the obvious wiring for Kubernetes. But it also runs in an upgrade, and for a standby that is rolled back,
which would leave a healthy machine drained. `--drain-on-stop` acts only in the serving agent, only without a standby, and leaves no
file. Neither the unit nor the manifest has run under a real systemd or kubelet.

## A host that vanishes
`GET /v1/standings/{id}` names the hosts that are left. It polls the leader, at a cost for each host, so it suits a person
and not each revoke of a storm. It has a path of its own because a receipt's form is signed, and nobody may take this for one.

A vanished host leaves the registry after five minutes. Many hosts that fall silent together stay for an hour, or a region's
return would begin with hundreds of enrolments.

## Feeders that fail
A host cannot tell an election from feeders that have lost the log, so it waited up to 0.2 s for each feeder in the fleet. Only
the log knows which it is, and how many handshakes it can afford. So the host asks by datagram, and each node invites 400 a
second. That rate is a guess, and no large fleet has tried it. The first test on a cluster heard no answer, because the tests' own
search for free ports held the same UDP ports as its locks.

## Pools
A pool's hosts share one join token, and each is named after a hash of its key. A name of its own choice would be easier to read
in a receipt, but a thief could then take another host's. The token is limited in time and names, and not in number.
