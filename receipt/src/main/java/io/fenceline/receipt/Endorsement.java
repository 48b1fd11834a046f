package io.fenceline.receipt;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A note in which the cluster's key vouches for a signing key.
 *
 * @param node the log node that holds the key; empty in version 1, which did not say
 * @param quorum how many nodes must sign a checkpoint; 1 in version 1
 */
record Endorsement(VerifierKey key, String node, int quorum) {
  private static final Pattern VERSION_1 = Pattern.compile("fenceline signing key v1\n(\\S+)\n");
  private static final Pattern VERSION_2 =
      Pattern.compile("fenceline signing key v2\n(\\S+)\nnode ([!-~]+)\nquorum ([1-9][0-9]?)\n");
  private static final int MAX_NOTES = 99;

  String sign(SigningKey clusterKey) {
    String text = "fenceline signing key v2\n%s\nnode %s\nquorum %s\n".formatted(key, node, quorum);
    return Note.sign(text, clusterKey);
  }

  /** Does not check who signed it. */
  static Endorsement read(Note note) {
    Matcher old = VERSION_1.matcher(note.text());
    if (old.matches()) {
      return new Endorsement(VerifierKey.parse(old.group(1)), "", 1);
    }
    Matcher text = VERSION_2.matcher(note.text());
    if (!text.matches()) {
      throw new IllegalArgumentException(
          "the endorsement is not of the form \"fenceline signing key\", v1 or v2");
    }
    return new Endorsement(
        VerifierKey.parse(text.group(1)), text.group(2), Integer.parseInt(text.group(3)));
  }

  /** Parts notes that were joined, each of which has one signature. */
  static List<Note> split(String joined) {
    List<Note> notes = new ArrayList<>();
    int start = 0;
    do {
      int blank = joined.indexOf("\n\n", start);
      int end = blank < 0 ? 0 : joined.indexOf('\n', blank + 2) + 1;
      if (end == 0 || notes.size() == MAX_NOTES) {
        throw new IllegalArgumentException(
            "the endorsement must be 1 to " + MAX_NOTES + " notes, each with one signature");
      }
      notes.add(Note.parse(joined.substring(start, end)));
      start = end;
    } while (start < joined.length());
    return notes;
  }

  /** The node and the quorum as a key file lists them. Empty in version 1. */
  String terms() {
    return node.isEmpty() ? "" : "node " + node + " quorum " + quorum;
  }

  /** Who signs with this key. Two keys of one node count once. */
  String holder() {
    return node.isEmpty() ? "key " + key.id() : node;
  }
}
