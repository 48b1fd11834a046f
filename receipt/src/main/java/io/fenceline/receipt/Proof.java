package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ties a receipt to the cluster's key. Binary values are in base64.
 *
 * @param salt hides this revoke's leaf from whoever holds only its hash
 * @param checkpoint a C2SP checkpoint, signed by a majority of the log nodes
 * @param endorsement notes in which the cluster's key vouches for their signing keys
 * @param declared the registry version's declarations, if it has any
 */
@Json
public record Proof(
    String salt,
    Seal seal,
    @Nullable List<Declaration> declared,
    Inclusion revokeLeaf,
    Inclusion registryLeaf,
    Inclusion sealLeaf,
    String checkpoint,
    String endorsement) {
  /** A leaf's index, and its RFC 9162 inclusion path to the checkpoint's root. */
  @Json
  public record Inclusion(long index, List<String> path) {
    public Inclusion {
      path = List.copyOf(requireNonNull(path, "path is missing"));
    }
  }

  public Proof {
    requireNonNull(salt, "salt is missing");
    requireNonNull(seal, "seal is missing");
    declared = declared == null || declared.isEmpty() ? null : List.copyOf(declared);
    requireNonNull(revokeLeaf, "revoke_leaf is missing");
    requireNonNull(registryLeaf, "registry_leaf is missing");
    requireNonNull(sealLeaf, "seal_leaf is missing");
    requireNonNull(checkpoint, "checkpoint is missing");
    requireNonNull(endorsement, "endorsement is missing");
  }

  public Checkpoint.Signed signed() {
    return new Checkpoint.Signed(checkpoint, endorsement);
  }

  /** With more signatures on the same checkpoint. */
  public Proof with(Checkpoint.Signed signed) {
    return new Proof(
        salt,
        seal,
        declared,
        revokeLeaf,
        registryLeaf,
        sealLeaf,
        signed.checkpoint(),
        signed.endorsement());
  }
}
