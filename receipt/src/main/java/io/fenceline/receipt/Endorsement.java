package io.fenceline.receipt;

import java.util.List;

/** A note in which the cluster's key vouches for a signing key. */
final class Endorsement {
  private static final String HEADING = "fenceline signing key v1";

  private Endorsement() {}

  static String sign(VerifierKey subject, SigningKey clusterKey) {
    return Note.sign(HEADING + "\n" + subject + "\n", clusterKey);
  }

  static VerifierKey subject(Note note) {
    List<String> lines = note.text().lines().toList();
    if (lines.size() != 2 || !lines.get(0).equals(HEADING)) {
      throw new IllegalArgumentException("the endorsement is not of the form \"" + HEADING + "\"");
    }
    return VerifierKey.parse(lines.get(1));
  }
}
