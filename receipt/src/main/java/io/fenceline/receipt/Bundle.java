package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The proof of every revoke of a case or of a range of time. {@link BundleFile} reads and writes
 * it, and {@link BundleVerifier} checks it.
 *
 * @param hashes the {@link MultiProof} of the evidence, in base64
 */
public record Bundle(Header header, BundleSummary summary, Evidence evidence, List<String> hashes) {
  /** The newest format. A bundle has the least one that can hold its evidence. */
  public static final int FORMAT = 2;

  public static int formatOf(Evidence evidence) {
    return evidence.seals().stream().allMatch(seal -> seal.statement().openWork().isEmpty())
        ? 1
        : 2;
  }

  /**
   * Ties the bundle to the cluster's key.
   *
   * @param consistency from a checkpoint that the auditor kept to this one
   */
  @Json
  public record Header(
      int format,
      Manifest manifest,
      Proof.Inclusion manifestLeaf,
      String checkpoint,
      String endorsement,
      @Nullable ConsistencyProof consistency) {
    public Header {
      requireNonNull(manifest, "manifest is missing");
      requireNonNull(manifestLeaf, "manifest_leaf is missing");
      requireNonNull(checkpoint, "checkpoint is missing");
      requireNonNull(endorsement, "endorsement is missing");
    }
  }

  public Checkpoint.Signed signed() {
    return new Checkpoint.Signed(header.checkpoint(), header.endorsement());
  }

  /** With more signatures on its checkpoint, and perhaps the way there from an older one. */
  public Bundle with(Checkpoint.Signed signed, @Nullable ConsistencyProof consistency) {
    Header next =
        new Header(
            header.format(),
            header.manifest(),
            header.manifestLeaf(),
            signed.checkpoint(),
            signed.endorsement(),
            consistency);
    return new Bundle(next, summary, evidence, hashes);
  }
}
