package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The body of a C2SP checkpoint: the log's name, its number of leaves, and its root in base64. */
public record Checkpoint(String origin, long size, String root) {
  /** An origin is this and the cluster's number. */
  public static final String ORIGIN_PREFIX = "fenceline/";

  private static final Pattern BODY = Pattern.compile("([^\n]+)\n(0|[1-9][0-9]{0,17})\n(\\S+)\n");

  /**
   * What an auditor keeps.
   *
   * @param checkpoint a note with the signatures of log nodes, and perhaps of witnesses
   * @param endorsement for each of those nodes a note by the cluster's key, one after another
   */
  @Json
  public record Signed(String checkpoint, String endorsement) {
    public Signed {
      requireNonNull(checkpoint, "checkpoint is missing");
      requireNonNull(endorsement, "endorsement is missing");
    }

    /** What it claims. Only a {@link Verifier} says whether that is so. */
    public Checkpoint unverified() {
      return parse(Note.parse(checkpoint).text());
    }

    /** With another node's signature and endorsement. */
    public Signed with(Signed other) {
      String line = Note.parse(other.checkpoint).signatures().get(0).line();
      return new Signed(checkpoint + line, endorsement + other.endorsement);
    }

    /** With the Ed25519 cosignatures among the lines that a witness answered. */
    public Signed withCosignatures(String answer) {
      StringBuilder lines = new StringBuilder(checkpoint);
      Note.parse("answer\n\n" + answer).signatures().stream()
          .filter(Note.Signature::isCosignature)
          .forEach(each -> lines.append(each.line()));
      if (lines.length() == checkpoint.length()) {
        throw new IllegalArgumentException("the witness gave no Ed25519 cosignature");
      }
      return new Signed(lines.toString(), endorsement);
    }
  }

  static Checkpoint parse(String text) {
    Matcher body = BODY.matcher(text);
    if (!body.matches()) {
      throw new IllegalArgumentException("a checkpoint must be an origin, a size and a root hash");
    }
    return new Checkpoint(body.group(1), Long.parseLong(body.group(2)), body.group(3));
  }

  String text() {
    return origin + "\n" + size + "\n" + root + "\n";
  }

  byte[] rootHash() {
    return Encodings.fromBase64(root, Sha256.BYTES, "the root hash");
  }
}
