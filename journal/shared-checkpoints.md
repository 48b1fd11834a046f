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
