# One harness

## The problem
A review counted four TCP proxies that inject faults, seven wrappers of child processes and nine ways to start a cluster. They differed by accident.
Most of the ways to send SIGSTOP returned before the process had stopped. One proxy passed a close through a split, and two held it.

## Where it lives
| option | why not |
| --- | --- |
| In the testkit | The testkit needs the server, so the tests of Raft, the API and the agent cannot use it. The demo and the drill would ship it |
| In `base`, where `FreePorts` was | Every component loads that jar |
| **A module that needs only Netty's transport** | Chosen. It ships in the archive, and is published because the testkit needs it |

## Proxies
The drill's stayed, since published figures depend on its latency. The others' faults became a filter in front of it: a hold that begins in the middle of a
statement, and a split that loses bytes. Tests now meet a slightly harsher network, as a real one is: a held link also holds closes and new connections,
and a slow link costs a new connection one more round trip. No test needed a change.

The hold matches its pattern within one read. Netty shrinks its reads after a run of short messages, which could end one inside the pattern, so these proxies read a fixed 64 KiB.

## What is still separate
| what | why |
| --- | --- |
| `LocalCluster` and `Daemon` | They are the product's `fenceline up`, whose processes outlive their parent. The demo and the benchmarks use them |
| The acceptance tests' `Site` | It tests the operator's own commands, so it must not share the code that `up` uses |
| The drill's `OneMachine`, `Supervised` and `Signals` | Its parts run on many machines, restart by a policy, and signal by a system call, where a shell would take milliseconds |
| Raft's two test clusters | They run Raft with a list as its state, below the server |
| The API tests' `Cluster` | The testkit depends on the API's module. Both now start nodes through `EmbeddedLog`, as the training run does |
