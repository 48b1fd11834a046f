# Restarting an agent

## The problem
While a host has no agent, no receipt in the whole cluster completes, and after about 2.5 s its guards
refuse valid jobs. The table and the slots survive a restart, so the gap is nearly all a JVM starting
and making its first TLS handshake. On a busy machine that outlasts the guards' leases, so "a rolling
restart refuses no valid job" held only by luck.

## Options
| option | |
| --- | --- |
| Start faster, with an AOT cache | Not built. It shrinks the gap, which would still grow with the machine's load |
| Hand the connections and state to the new process | Not built. It needs a protocol between versions, and does nothing for a crash |
| **Start the new agent first, and let it wait for the lock** | Taking over is the ordinary start, so it adds no rule to the safety argument |

While it waits, the standby greets the log's nodes. That loads the TLS code, and shows a bad credential
or address before the working agent is stopped. It cannot rehearse more, since joining would displace
the running agent. It is a flag and not the default, so that a second agent started by mistake is
still refused aloud.

## Measured
The longest wait for a receipt during each restart, with one caller revoking without pause, three log
nodes and one host of 250 guards in one JVM. All ran on 9 cores of a shared Xeon virtual machine whose
load average was about 50. Seven rounds, interleaved.

| | median | range |
| --- | --- | --- |
| No restart | 35 ms | 20 to 40 ms, and 447 ms in the first, cold round |
| Stop, then start | 2,955 ms | 2,602 to 3,515 ms |
| Standby | 282 ms | 244 to 357 ms |

```sh
mvn -pl acceptance -am verify -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false \
  -Dit.test=AgentRestartBench -Dacceptance.jvm=-Xmx512m
```

What is left was not profiled. It includes adopting 250 slots with cold code, fresh handshakes and the
commit of the join.
