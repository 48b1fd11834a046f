package io.fenceline.receipt;

import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A node's word that it has gathered a bundle's selection from its own history, and found just what
 * the manifest lists. A checkpoint's signers say only that the manifest is in the log, which is so
 * too if the node that exported it left a revoke out.
 *
 * @param manifestLeaf the manifest's index in the log of that checkpoint
 * @param until every revoke of the selection that was accepted before this time is in the bundle
 */
public record Tally(Checkpoint checkpoint, long manifestLeaf, Instant until) {
  private static final String TITLE = "fenceline tally v1\n";
  private static final Pattern BODY =
      Pattern.compile(TITLE + "((?:[^\n]+\n){3})(0|[1-9][0-9]{0,17})\n(0|[1-9][0-9]{0,17})\n");

  /**
   * A tally with its checkpoint. The same nodes sign both.
   *
   * @param note the tally, with their signatures
   */
  public record Signed(Checkpoint.Signed checkpoint, String note) {
    /** What it claims. Only a {@link Verifier} says whether that is so. */
    public Tally unverified() {
      return parse(Note.parse(note).text());
    }

    /** With another node's signatures and endorsement. */
    public Signed with(Signed other) {
      String line = Note.parse(other.note).signatures().get(0).line();
      return new Signed(checkpoint.with(other.checkpoint), note + line);
    }
  }

  private static Tally parse(String text) {
    Matcher body = BODY.matcher(text);
    Checks.require(body.matches(), "a tally must be a checkpoint, a leaf's index and a time");
    return new Tally(
        Checkpoint.parse(body.group(1)),
        Long.parseLong(body.group(2)),
        Moment.instant(Long.parseLong(body.group(3))));
  }

  String text() {
    return TITLE + checkpoint.text() + manifestLeaf + "\n" + Moment.micros(until) + "\n";
  }
}
