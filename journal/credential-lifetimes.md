# Credentials that end

## The problem
Certificates and tokens lasted until 9999, so that no clock could lock the fleet out. Every copy in a backup or an image therefore stayed good for ever, and
each new machine needed the authority's key. The options below were weighed on paper, and only the choices built.

## What an end is worth if an expired host may renew
A host that was off for two months must come back by itself. The first design renewed the same key, and on paper that made the end mean nothing: a copy renews too.
So a renewal makes a new key, the log records the key in use, and a replaced key cannot renew. A copy then dies by itself, or else the true host is the one that is reported.

The record is written when the new key is first used, not when it is certified, so a crash between the two loses nothing. Keys are ordered by a counter in the
certificate. Ordering them by their ends fails for one that a wrong clock issued into the future. A standby shares the directory and is asked too: it reads the disk first, and
a replaced key is reported only at its second answer, since the first may have crossed its twin's renewal.

## Who signs
| option | verdict |
| --- | --- |
| An intermediate authority on the nodes | Existing roots have a path length of 0. Its thief could also make node certificates, so withdrawing a node would mean nothing |
| No signature, with keys listed in the log | A relay, or a node that is still replaying, could not check a host |
| **A node's own key, for hosts alone** | Built. No new secret, and an upgraded cluster needs no step. The chain is not valid PKIX, which is the point: nothing else accepts it |

Node certificates stay with the offline authority for the same reason, so renewing them is the operator's job. Since that can be forgotten, nothing of ours refuses an expired node. Its end
binds only outside clients. That is a weaker end than a host's, and the price of never losing revokes to a date.

## Whose clock
The handshake reads none. After it, a node uses the earliest time that the majority's clocks allow, and no time at all while it is out of touch. The node asks for the renewal, so
a host's clock plays no part. The time that receipts print was not used: it widens to cover hosts that disagree, so slow hosts could keep every token alive.

## Withdrawn nodes
A signed list would be exact, but a withdrawal needs only a token, and no key that a stolen node lacks. So callers count what the nodes say. A stolen node and one honest node
that accuse each other, with the third down, are both shunned, which costs time and no truth. The client's probe used to carry its token to every address; it no longer does.
