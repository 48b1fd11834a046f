package io.fenceline.api.watch;

import static io.fenceline.client.Problem.Kind.GONE;
import static io.fenceline.client.Problem.Kind.INVALID;

import io.fenceline.client.Change;
import io.fenceline.history.Changes.Life;
import io.fenceline.history.Changes.Reach;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A reader's place. It names the cluster, since a restore or a recovery founds another, and the
 * positions that it drops must not pass for ones that were kept.
 *
 * @param position everything up to here has been sent
 * @param awaited a receipt that was sent and is not known to be complete, or 0
 */
public record Cursor(String cluster, long position, long awaited) {
  private static final Pattern FORM =
      Pattern.compile("([0-9a-f]{16})-([0-9]{1,18})(?:-([0-9]{1,18}))?");

  /** Reads a caller's {@code after}, which is empty for the beginning, in an up-to-date history. */
  public static Cursor of(String text, Reach reach) {
    if (text.isEmpty()) {
      return new Cursor(reach.lives().getFirst().cluster(), 0, 0);
    }
    if (text.equals(Change.NOW)) {
      return new Cursor(reach.lives().getLast().cluster(), reach.position(), 0);
    }
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw INVALID.because("'after' must be a cursor from an earlier reply, or 'now'");
    }
    long awaited = parts.group(3) == null ? 0 : Long.parseLong(parts.group(3));
    return new Cursor(parts.group(1), Long.parseLong(parts.group(2)), awaited);
  }

  /** The index of its cluster among the lives, or a refusal if the history lacks its place. */
  int lifeIn(Reach reach) {
    for (int i = 0; i < reach.lives().size(); i++) {
      Life life = reach.lives().get(i);
      if (!life.cluster().equals(cluster)) {
        continue;
      }
      if (life.after() <= position && position <= life.last()) {
        return i;
      }
      if (position < life.after() || i == reach.lives().size() - 1) {
        throw INVALID.because("the cursor names a position that this cluster has never had");
      }
      throw GONE.because(
          "the cursor is from history that a restore or a recovery has lost: the receipts after %d are gone; go on after %s"
              .formatted(life.last(), new Cursor(cluster, life.last(), 0)));
    }
    throw GONE.because(
        "the cursor is from another cluster, or from history that a restore has lost; start again without one");
  }

  @Override
  public String toString() {
    return cluster + "-" + position + (awaited == 0 ? "" : "-" + awaited);
  }
}
