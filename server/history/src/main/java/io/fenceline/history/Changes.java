package io.fenceline.history;

import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Recovery;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive positions of the history, for those who follow it.
 *
 * @param through no other position up to here exists. A restore's jump can take it far ahead.
 */
public record Changes(List<Entry> entries, long through) {
  /** One read ends with the chunk that takes it past this, as {@link Entry#bytes} counts. */
  private static final int MOST_BYTES = 1 << 20;

  /**
   * One position.
   *
   * @param apps if it names a patient and no app: those whose grants it touched, in canonical form
   */
  public record Entry(Revoke revoke, List<String> apps) {
    private static final int BYTES_BESIDE_TEXTS = 400;

    /** A text's own object, and its places in a reader's lists and index. */
    private static final int BYTES_BESIDE_A_NAME = 160;

    /** The most that it takes of the heap, where a character can take two bytes. */
    public long bytes() {
      Target target = revoke.target();
      long characters = target.patient().length();
      characters += target.app().length() + target.scope().length();
      for (String app : apps) {
        characters += app.length();
      }
      return BYTES_BESIDE_TEXTS + (long) BYTES_BESIDE_A_NAME * apps.size() + 2 * characters;
    }

    /** Whether it may have touched apps that an earlier release did not record. */
    public boolean lacksApps() {
      boolean touchedAny =
          !Objects.equals(revoke.ended(), 0)
              || (revoke.hold() != null
                  && (revoke.hold().covered() > 0 || revoke.hold().closes() != 0));
      return apps.isEmpty() && revoke.known() && touchedAny;
    }
  }

  /**
   * The positions that one cluster has made, from its founding to the next restore or recovery.
   *
   * @param after the last position of the one before, or 0
   * @param last the last that was kept, or the newest
   * @param lastAccepted of the last revoke up to there, if there is one
   * @param recovery the one that founded it
   */
  public record Life(
      String cluster,
      long after,
      long last,
      @Nullable Instant lastAccepted,
      @Nullable Recovery recovery) {}

  /**
   * How far the history reaches.
   *
   * @param lives oldest first, and none until the cluster is founded
   * @param completeThrough every receipt up to here is complete
   */
  public record Reach(List<Life> lives, long position, long completeThrough) {
    static Reach of(Head head) {
      List<Life> lives = new ArrayList<>();
      Instant accepted = null;
      for (Era era : head.eras()) {
        PositionSpan span = era.revokes();
        String cluster = era.founding().cluster();
        boolean goesOn = !lives.isEmpty() && lives.getLast().cluster().equals(cluster);
        long after = goesOn ? lives.removeLast().after() : span.first() - 1;
        accepted = span.size() > 0 ? Moment.instant(span.latestMicros()) : accepted;
        lives.add(new Life(cluster, after, span.last(), accepted, era.founding().recovery()));
      }
      long complete =
          head.open().isEmpty() ? head.position() : head.open().span().lowerEndpoint() - 1;
      return new Reach(lives, head.position(), complete);
    }
  }

  /** What comes before an unreadable part is still served, and the next call names that part. */
  static Changes read(HistoryView view, long after, long through) {
    List<Entry> entries = new ArrayList<>();
    long end = Math.min(through, view.head.position());
    long done = after;
    long bytes = 0;
    try {
      while (done < end && bytes < MOST_BYTES) {
        long next = done + 1;
        Chunk chunk =
            view.recent
                .chunks
                .ceiling(next)
                .filter(cached -> cached.first() <= next)
                .orElseGet(() -> view.chunkWithAppsFrom(next));
        done = Math.max(done, chunk.first() - 1);
        for (; done < Math.min(end, chunk.last()); done++) {
          entries.add(new Entry(chunk.revoke(done + 1), chunk.appsOf(done + 1)));
          bytes += entries.getLast().bytes();
        }
      }
    } catch (HistoryException e) {
      if (done == after) {
        throw e;
      }
    }
    return new Changes(entries, done);
  }
}
