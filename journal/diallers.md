# Diallers on real networks

A model's tests, drawn from public bug reports, showed three faults. A bulk revoke never finished over 2 Mbit/s. A client behind a balancer stayed on a node that was cut off. Only a name's first address was ever tried.

## A transfer is alive while the far program says so
The client's probe waited behind its own upload, so the node counted as silent, and the batch was sent to a second node over the same link. The node then refused both for missing its 5 s.

| Sign of progress | Verdict |
| --- | --- |
| The socket takes more bytes | A proxy or a paused node's kernel takes them too. |
| HTTP/2's window updates | The node sends one for each 512 KiB, which is 2 s at this rate. A smaller window would slow distant callers. |
| A ping from the node every 200 ms in which a batch's bytes came | Chosen. It travels the other way, and every HTTP/2 caller already answers it. |

The node times a batch by its connection and not by its stream, since one batch can wait behind another. Replies go out in pieces of 256 KiB with a limit each, and the client counts each piece as hearing from the node.
For replies, the node knows only that its kernel took the bytes. Small bodies keep their 5 s.

## Leaving a node that cannot serve
Hanging up after a while is the simple rule, but in an outage of the whole log it would break every open call, a backup among them, each time. So the client makes a second connection, and hangs up only if that reaches a
healthy node of another name. It looks only while calls are stalled and none of its nodes serves.

## All of a name's addresses
Netty's and Vert.x's diallers each take one address. Rotating or drawing it at random would make half the attempts at `localhost` fail where it has an IPv6 address too. `Reachable` races plain connections, 100 ms apart, and
both libraries get the winner. That costs one more TCP handshake, and only for a name with several addresses. The client now asks the system's resolver, as the others do, and the JVM keeps an answer for 30 s.

An address that accepts connections and then serves nothing still wins every time.

## Checks, and two mistakes
The three scripts that showed the faults each held in one run afterwards. At 2 Mbit/s the command revoked all 20,000 rows at its first try, and behind the balancer 40 of 40 revokes were accepted.

The first search for another node dialled on every tick if a dial ended within one, which the tests on a simulated clock showed. And the shaded client takes only listed classes of `base`, so for twenty
minutes it lacked `Reachable` and could not connect. No test of the client's own module uses that jar.
