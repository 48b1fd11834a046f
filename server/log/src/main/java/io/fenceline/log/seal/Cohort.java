package io.fenceline.log.seal;

import io.fenceline.protocol.pb.HostAnswers;
import io.fenceline.protocol.pb.HostList;
import io.fenceline.protocol.pb.Summary;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One version of a parent's list of hosts, and the two positions of its newest summary. A host that
 * follows its place in the list reads those positions, so a summary moves them all at once.
 *
 * <p>Invariant: a place has a host exactly if that host's {@link HostState#place} is that place.
 */
final class Cohort {
  /** What the newest summary says of one host of the list. */
  final class Place {
    private final int index;
    private @Nullable HostState host;

    private Place(int index) {
      this.index = index;
    }

    int table() {
      return list.getTables(index);
    }

    int incarnation() {
      return list.getIncarnations(index);
    }

    long rosterVersion() {
      return list.getRosterVersions(index);
    }

    long through() {
      return summary.getThrough();
    }

    long acknowledgedThrough() {
      long own = index < answers.getBeyondCount() ? answers.getBeyond(index) : 0;
      return Math.max(summary.getAcknowledgedThrough(), answers.getLeast() + own);
    }

    @Nullable HostState host() {
      return host;
    }

    void give(@Nullable HostState to) {
      host = to;
      vacant.set(index, to == null);
    }
  }

  private final HostList list;
  private final long version;
  private final List<Place> places = new ArrayList<>();
  private final BitSet vacant = new BitSet();
  private Summary summary = Summary.getDefaultInstance();
  private HostAnswers answers = HostAnswers.getDefaultInstance();
  private long heardNanos;

  /** Where the last search for a follower ended. */
  private int witness;

  Cohort(Summary withList, long nowNanos) {
    list = withList.getList();
    version = withList.getListVersion();
    heardNanos = nowNanos;
    for (int i = 0; i < list.getTablesCount(); i++) {
      places.add(new Place(i));
    }
    vacant.set(0, places.size());
  }

  long version() {
    return version;
  }

  /** The newest. */
  Summary summary() {
    return summary;
  }

  long heardNanos() {
    return heardNanos;
  }

  int followers() {
    return places.size() - vacant.cardinality();
  }

  /**
   * Takes a summary of this list. The excepted are released first, so that they keep what the last
   * summary said and get nothing from this one. Then each other vacant place is offered.
   */
  void take(Summary next, Consumer<Place> release, Consumer<Place> offer, long nowNanos) {
    if (next.getSequence() <= summary.getSequence()) {
      return;
    }
    BitSet offered = (BitSet) vacant.clone();
    for (int index : next.getExceptedList()) {
      offered.clear(index);
      release.accept(places.get(index));
    }
    summary = next;
    answers = next.hasAnswers() ? next.getAnswers() : answers;
    heardNanos = nowNanos;
    offered.stream().forEach(index -> offer.accept(places.get(index)));
  }

  List<Place> places() {
    return places;
  }

  /** A follower that passes the test. The last one found usually does so again. */
  @Nullable HostState find(Predicate<HostState> test) {
    for (int left = places.size(); left > 0; left--) {
      HostState host = places.get(witness).host;
      if (host != null && test.test(host)) {
        return host;
      }
      witness = (witness + 1) % places.size();
    }
    return null;
  }

  void forEachFollower(Consumer<HostState> action) {
    for (Place place : places) {
      if (place.host != null) {
        action.accept(place.host);
      }
    }
  }
}
