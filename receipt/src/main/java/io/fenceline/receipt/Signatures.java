package io.fenceline.receipt;

import java.time.Instant;
import java.util.List;

/**
 * Who has signed a checkpoint.
 *
 * @param nodes the log nodes whose signatures hold. A key from 0.1.0 names no node, and stands here
 *     by its id.
 * @param quorum how many of them make a proof
 * @param listed whether the key file lists them. If not, they rest on the cluster's key alone.
 * @param witnesses those that the verifier knows, and whose cosignatures hold
 */
public record Signatures(
    Checkpoint checkpoint,
    List<String> nodes,
    int quorum,
    boolean listed,
    List<Cosignature> witnesses) {
  /** A witness's word that, at this time, it had seen no history at odds with the checkpoint. */
  public record Cosignature(String witness, Instant time) {}

  /** Completes the sentence "It is signed by". */
  public String describe() {
    StringBuilder text = new StringBuilder(String.join(", ", nodes));
    text.append(
        quorum == 1 ? " (one key would be enough to forge it)" : " (" + quorum + " needed)");
    if (!listed) {
      text.append(", on the word of the cluster's key alone, since the key file lists no signers");
    }
    for (Cosignature each : witnesses) {
      text.append(", and witnessed by ").append(each.witness()).append(" at ").append(each.time());
    }
    return Printable.of(text.toString());
  }
}
