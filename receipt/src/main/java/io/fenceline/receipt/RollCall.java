package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.util.List;

/**
 * Which components themselves confirmed a revoke. A receipt is complete once the hosts have blocked
 * it, so this follows as a separate, signed attachment, and the receipt never changes.
 *
 * @param format always {@link #FORMAT}
 * @param id the receipt that it belongs to
 * @param silent the components that are silent one by one, up to {@link Receipt#LIST_LIMIT}
 * @param silentHosts the hosts that are silent as a whole, up to {@link Receipt#HOST_LIMIT}
 */
@Json
public record RollCall(
    int format,
    String cluster,
    long id,
    Counts counts,
    List<Component> silent,
    List<ExpiredHost> silentHosts,
    Statement statement,
    Proof proof) {
  public static final int FORMAT = 1;

  /** The components of the receipt's registry version, and how many of them answered. */
  @Json
  public record Counts(int total, int confirmed, int silent) {}

  /**
   * The log's statement that, by a moment, every component had itself seen the revokes from {@code
   * first} to {@code last}, except as listed. The lists are read as a {@link Seal}'s are.
   */
  @Json
  public record Statement(
      long first, long last, Moment at, List<Seal.Fence> silent, List<Integer> silentTables) {
    public Statement {
      requireNonNull(at, "at is missing");
      silent = List.copyOf(requireNonNull(silent, "silent is missing"));
      silentTables = List.copyOf(requireNonNull(silentTables, "silent_tables is missing"));
    }
  }

  /** Ties the statement to the cluster's key, as a receipt's proof does. */
  @Json
  public record Proof(
      io.fenceline.receipt.Proof.Inclusion leaf, String checkpoint, String endorsement) {
    public Proof {
      requireNonNull(leaf, "leaf is missing");
      requireNonNull(checkpoint, "checkpoint is missing");
      requireNonNull(endorsement, "endorsement is missing");
    }

    public Checkpoint.Signed signed() {
      return new Checkpoint.Signed(checkpoint, endorsement);
    }
  }

  public RollCall {
    if (format != FORMAT) {
      throw new IllegalArgumentException(
          "this is roll call format " + format + ", and only format " + FORMAT + " is known");
    }
    requireNonNull(cluster, "cluster is missing");
    requireNonNull(counts, "counts is missing");
    silent = List.copyOf(requireNonNull(silent, "silent is missing"));
    silentHosts = List.copyOf(requireNonNull(silentHosts, "silent_hosts is missing"));
    requireNonNull(statement, "statement is missing");
    requireNonNull(proof, "proof is missing");
  }

  /** What a statement says about one of its revokes, whose registry version has this roster. */
  public static RollCall of(
      String cluster, long id, Roster roster, Statement statement, Proof proof) {
    Outcomes.Summary summary = Outcomes.of(roster, statement, id).summary();
    var counts = summary.counts();
    return new RollCall(
        FORMAT,
        cluster,
        id,
        new Counts(counts.total(), counts.acknowledged(), counts.fenced()),
        summary.fenced(),
        summary.expiredHosts(),
        statement,
        proof);
  }

  /** With more signatures on the same checkpoint. */
  public RollCall with(Checkpoint.Signed signed) {
    Proof more = new Proof(proof.leaf(), signed.checkpoint(), signed.endorsement());
    return new RollCall(format, cluster, id, counts, silent, silentHosts, statement, more);
  }
}
