package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The proof of every revoke of a case or of a range of time. {@link BundleFile} reads and writes
 * it, and {@link BundleVerifier} checks it.
 *
 * @param hashes the {@link MultiProof} of the evidence, in base64
 */
public record Bundle(Header header, BundleSummary summary, Evidence evidence, List<String> hashes) {
  /** The newest format. */
  public static final int FORMAT = 6;

  static final int FORMAT_WITH_LATER = 6;

  /** The oldest format that can say it all, with or without a {@link Tally}. */
  public static int formatOf(Manifest manifest, Evidence evidence, boolean tallied) {
    if (!manifest.gaps().isEmpty()
        || evidence.seals().stream()
            .anyMatch(seal -> seal.statement().format() >= Seal.FIRST_FORMAT_OF_LIFTS)) {
      return 5;
    }
    if (evidence.requests().stream()
        .anyMatch(request ->
            request.recovery() != null
                || request.revokes().stream().anyMatch(item -> item.hold() != null))) {
      return 4;
    }
    if (tallied) {
      return 3;
    }
    return evidence.seals().stream().allMatch(seal -> seal.statement().openWork().isEmpty())
        ? 1
        : 2;
  }

  /**
   * Ties the bundle to the cluster's key.
   *
   * @param tally a {@link Tally} as a note, signed by the nodes that signed the checkpoint
   * @param consistency from a checkpoint that the auditor kept to this one
   * @param later what the witnesses have cosigned, if they had already gone past this checkpoint
   */
  @Json
  public record Header(
      int format,
      Manifest manifest,
      Proof.Inclusion manifestLeaf,
      String checkpoint,
      String endorsement,
      @Nullable String tally,
      @Nullable ConsistencyProof consistency,
      @Nullable Later later) {
    public Header {
      requireNonNull(manifest, "manifest is missing");
      requireNonNull(manifestLeaf, "manifest_leaf is missing");
      requireNonNull(checkpoint, "checkpoint is missing");
      requireNonNull(endorsement, "endorsement is missing");
    }
  }

  /** A checkpoint, with the proof that it extends the bundle's. */
  @Json
  public record Later(String checkpoint, String endorsement, ConsistencyProof consistency) {
    public Later {
      requireNonNull(checkpoint, "checkpoint is missing");
      requireNonNull(endorsement, "endorsement is missing");
      requireNonNull(consistency, "consistency is missing");
    }

    public Checkpoint.Signed signed() {
      return new Checkpoint.Signed(checkpoint, endorsement);
    }
  }

  /** The checkpoint on which to look for witnesses. */
  public Checkpoint.Signed witnessed() {
    Later later = header.later();
    return later == null ? signed() : later.signed();
  }

  public Bundle witnessedIn(Checkpoint.Signed cosigned, ConsistencyProof way) {
    Later later = new Later(cosigned.checkpoint(), cosigned.endorsement(), way);
    return with(FORMAT_WITH_LATER, signed(), header.tally(), header.consistency(), later);
  }

  public Checkpoint.Signed signed() {
    return new Checkpoint.Signed(header.checkpoint(), header.endorsement());
  }

  /**
   * Whether the cluster had been restored before the export. Until its first new revoke, only the
   * log's new origin shows that.
   */
  public boolean followsARestore() {
    List<Evidence.Request> requests = evidence.requests();
    String origin = Checkpoint.ORIGIN_PREFIX + requests.get(requests.size() - 1).cluster();
    return header.manifest().through() >= Receipt.IDS_SKIPPED_BY_RESTORE
        || !origin.equals(signed().unverified().origin());
  }

  /** Empty if no other node has checked the manifest, as in formats 1 and 2. */
  public Optional<Tally.Signed> tally() {
    return Optional.ofNullable(header.tally()).map(note -> new Tally.Signed(signed(), note));
  }

  /** With a tally, and the checkpoint as its signers have signed it. */
  public Bundle with(Tally.Signed tally) {
    return with(
        formatOf(header.manifest(), evidence, true),
        tally.checkpoint(),
        tally.note(),
        header.consistency(),
        null);
  }

  /** With more signatures on its checkpoint, and perhaps the way there from an older one. */
  public Bundle with(Checkpoint.Signed signed, @Nullable ConsistencyProof consistency) {
    return with(header.format(), signed, header.tally(), consistency, header.later());
  }

  private Bundle with(
      int format,
      Checkpoint.Signed signed,
      @Nullable String tally,
      @Nullable ConsistencyProof consistency,
      @Nullable Later later) {
    Header next =
        new Header(
            format,
            header.manifest(),
            header.manifestLeaf(),
            signed.checkpoint(),
            signed.endorsement(),
            tally,
            consistency,
            later);
    return new Bundle(next, summary, evidence, hashes);
  }
}
