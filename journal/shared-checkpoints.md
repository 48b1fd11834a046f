# Proofs that share a checkpoint

## The problem
A node served 287 proofs a second. By the code, each had its own round: a signature at every node, and then four checks at the node that
was asked, all of those on the one thread `cosigner`. The JDK's Ed25519 takes most of a millisecond for each.

## Options
| Option | Verdict |
| --- | --- |
| A cache of the last round | Tried [earlier](majority-proofs.md): under traffic the size is never the same twice. |
| Prove under any recent checkpoint that covers the seal | It hands out checkpoints older than one that the caller or a witness has seen, and proofs with no majority up. |
| A faster Ed25519, or more threads | The verifier's module has no such library, and the cost would still grow with the proofs. |
| **All who ask during a round share the next one** | Chosen. Each proof still has a checkpoint from after its request, and signatures take one core at most. |

A receipt's paths are then made for the size that was signed, and not for the newest. Roll calls share the same rounds.

## Measured, and missed
One run at eafa5968 on a quiet machine, beside the peak, with 48 callers: 490 and then 461 proofs a second, at 80 to 89 ms each. The target is 2,000.
The build before was not run in that case, and the earlier 287 had another method, so **no gain is shown.** On three crowded cores, a profile of the leader had
about as many samples in signatures as in building proofs, and its rates of 230 to 410 said more of the machine.

The log used no more CPU than at the peak alone, so the callers wait and nothing is saturated: 48 callers at 0.1 s are 480 a second. A guess, not traced:
the leader signs its newest size, a follower's history reaches that some tens of ms later, and a request waits for up to two such rounds.

Receipts' median rose from 19 to 83 and 133 ms in those steps, and grants' from 9 to 69. The cause is unknown. They were the run's last steps, and no
step without proofs followed, so the run's own ageing is not ruled out.

## What to try next
1. Put a plain `peak` step after `proofs`, and run `proofs` on a quiet log.
2. Begin a round every 10 ms without waiting for the last. By the guess, that doubles the rate.
3. Answer at once under the last signed checkpoint if it covers the seal and is young. That ends the wait, but a witness may have seen a later one.

## On a quiet machine
One later run at 6df8f453, with nothing stolen, gave 2,382 proofs a second from a quiet log, and 1,847 beside the peak. Receipts took 5.6 / 13 ms before the proofs, 7.2 / 20
beside them and 6.1 / 15 afterwards. So the 133 ms of the first run were mostly that machine's lack of CPU, though the builds differ too.
