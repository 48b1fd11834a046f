package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The body of a C2SP checkpoint: the log's name, its number of leaves, and its root in base64. */
public record Checkpoint(String origin, long size, String root) {
  private static final Pattern BODY = Pattern.compile("([^\n]+)\n(0|[1-9][0-9]{0,17})\n(\\S+)\n");

  /** A signed checkpoint and the endorsement of the key that signed it: what an auditor keeps. */
  @Json
  public record Signed(String checkpoint, String endorsement) {
    public Signed {
      requireNonNull(checkpoint, "checkpoint is missing");
      requireNonNull(endorsement, "endorsement is missing");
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
