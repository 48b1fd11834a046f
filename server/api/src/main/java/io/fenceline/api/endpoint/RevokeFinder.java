package io.fenceline.api.endpoint;

import static java.util.Objects.requireNonNull;

import io.fenceline.history.History;
import io.fenceline.history.HistoryException;
import io.fenceline.history.Query;
import io.fenceline.protocol.pb.DatedRevoke;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds single revokes of a case, or of all cases, without reading the others. It blocks.
 *
 * @param end the last position that counts
 */
record RevokeFinder(History history, @Nullable String caseReference, long end) {
  /**
   * The first revoke after some position, as far as the history can still be read.
   *
   * @param earliest none can have come before this
   * @param latest the first that can be read
   * @param unread why the two differ, if they do
   */
  record First(DatedRevoke earliest, DatedRevoke latest, @Nullable HistoryException unread) {}

  /** Before every revoke that follows a position, both in the log and in time. */
  static DatedRevoke earliestAfter(long position) {
    return DatedRevoke.newBuilder().setId(position + 1).build();
  }

  /** Takes a position before the {@link #last}. */
  First firstAfter(long position) {
    HistoryException unread = null;
    long after = position;
    for (long eraEnd : history.eraEnds()) {
      try {
        Optional<DatedRevoke> found = between(after, Math.min(eraEnd, end)).map(this::dated);
        if (found.isPresent()) {
          return new First(
              unread == null ? found.get() : earliestAfter(position), found.get(), unread);
        }
      } catch (HistoryException e) {
        unread = unread == null ? e : unread;
      }
      after = Math.max(after, eraEnd);
    }
    throw requireNonNull(unread, "no revoke follows that position");
  }

  /** It reads no era before the one that has it. */
  Optional<DatedRevoke> last() {
    List<Long> ends = history.eraEnds();
    for (int era = ends.size() - 1; era >= 0; era--) {
      Optional<Revoke> found =
          lastBetween(era == 0 ? 0 : ends.get(era - 1), Math.min(ends.get(era), end));
      if (found.isPresent()) {
        return found.map(this::dated);
      }
    }
    return Optional.empty();
  }

  /** It halves the range that is left, so an era of any size takes under 50 searches. */
  private Optional<Revoke> lastBetween(long after, long through) {
    Optional<Revoke> best = between(after, through);
    long low = best.map(Revoke::id).orElse(through);
    long high = through;
    while (low < high) {
      long middle = low + (high - low) / 2;
      Optional<Revoke> next = between(middle, high);
      if (next.isPresent()) {
        best = next;
        low = next.get().id();
      } else {
        high = middle;
      }
    }
    return best;
  }

  /** The first. Holds and lifts leave nothing to erase, and are passed over. */
  private Optional<Revoke> between(long position, long through) {
    Query query = new Query(new Target("", "", ""), caseReference, null, null, position, 1);
    List<Revoke> found = new ArrayList<>();
    for (Long after = position; after != null && after < through && found.isEmpty(); ) {
      after = history.revokes(query.page(after, 1), through, found::add);
    }
    return found.stream().filter(one -> one.id() <= through).findFirst();
  }

  private DatedRevoke dated(Revoke revoke) {
    return DatedRevoke.newBuilder()
        .setId(revoke.id())
        .setAcceptedMicros(Moment.micros(history.acceptedBy(revoke)))
        .build();
  }
}
