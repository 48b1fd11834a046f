package io.fenceline.log.seal;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.fenceline.protocol.pb.Summary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which hosts their parents answer for, so that the leader's work follows the parents and the
 * exceptions. None of this is needed for a right answer: a host that is released keeps what the
 * summaries have said of it, and is then read by itself. The model is summary.pml.
 *
 * <p>Invariant: each host of the registry follows one {@link Cohort} or is {@link #apart}. One that
 * follows has a plain report, and is at least as far as its cohort.
 */
public final class Cohorts {
  /** A parent with a live host speaks several times a second. */
  private static final long FORGET_AFTER_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final IntFunction<@Nullable HostState> byNumber;
  private final Map<Long, Cohort> byParent = new LinkedHashMap<>();
  private final Set<HostState> apart = new LinkedHashSet<>();

  Cohorts(IntFunction<@Nullable HostState> byNumber) {
    this.byNumber = byNumber;
  }

  /** Takes a summary, however late or often it comes. Returns false if it needs a missing list. */
  public boolean summarised(Summary summary, long nowNanos) {
    Cohort cohort = byParent.get(summary.getParent());
    if (cohort == null || cohort.version() < summary.getListVersion()) {
      if (!summary.hasList()) {
        return false;
      }
      if (cohort != null) {
        cohort.places().forEach(this::vacate);
      }
      cohort = new Cohort(summary, nowNanos);
      byParent.put(summary.getParent(), cohort);
    }
    if (cohort.version() == summary.getListVersion()) {
      cohort.take(summary, this::vacate, this::offer, nowNanos);
    }
    return true;
  }

  /** A host that has moved is on two lists, and goes with the parent that says more. */
  private void offer(Cohort.Place place) {
    HostState host = byNumber.apply(place.table());
    if (host == null || !isAhead(place, host.place())) {
      return;
    }
    if (host.summarised(place)) {
      release(host);
      apart.remove(host);
      host.follow(place);
      place.give(host);
    }
  }

  private static boolean isAhead(Cohort.Place one, Cohort.@Nullable Place other) {
    if (other == null) {
      return true;
    }
    return one.through() == other.through()
        ? one.acknowledgedThrough() > other.acknowledgedThrough()
        : one.through() > other.through();
  }

  private void vacate(Cohort.Place place) {
    HostState host = place.host();
    if (host != null) {
      release(host);
    }
  }

  /** Sets a host apart, until a summary speaks for it again. */
  void release(HostState host) {
    Cohort.Place place = host.place();
    if (place != null) {
      host.follow(null);
      place.give(null);
    }
    apart.add(host);
  }

  /** The host has left the registry. */
  void remove(HostState host) {
    release(host);
    apart.remove(host);
  }

  /** Call this every so often. */
  public void forgetSilentParents(long nowNanos) {
    for (var cohorts = byParent.values().iterator(); cohorts.hasNext(); ) {
      Cohort cohort = cohorts.next();
      if (nowNanos - cohort.heardNanos() > FORGET_AFTER_NANOS) {
        cohort.places().forEach(this::vacate);
        cohorts.remove();
      }
    }
  }

  Collection<Cohort> all() {
    return byParent.values();
  }

  /** The hosts that no parent answers for. */
  public Set<HostState> apart() {
    return apart;
  }

  /**
   * The hosts that decide how far a seal or a roll call can go: those that are apart, and of each
   * cohort one that stands for the others. A cohort with no such host gives all of its own.
   *
   * @param standsForAll whether this host lets nothing go beyond its parent's summary, within which
   *     the others have nothing to add
   */
  List<HostState> deciding(BiPredicate<HostState, Summary> standsForAll) {
    List<HostState> deciding = new ArrayList<>(apart);
    for (Cohort cohort : byParent.values()) {
      HostState one = cohort.find(host -> standsForAll.test(host, cohort.summary()));
      if (one == null) {
        cohort.forEachFollower(deciding::add);
      } else {
        deciding.add(one);
      }
    }
    return deciding;
  }

  /** How many hosts their parents answer for. */
  public int followers() {
    return byParent.values().stream().mapToInt(Cohort::followers).sum();
  }

  /**
   * The hosts that a revoke still waits for.
   *
   * @param singly whether to ask about each host of a cohort that is behind. If not, one of them
   *     counts for all.
   */
  public Multiset<HostState> awaited(
      long position, boolean singly, Predicate<HostState> isAwaited) {
    Multiset<HostState> awaited = LinkedHashMultiset.create();
    Consumer<HostState> ask = host -> awaited.add(host, isAwaited.test(host) ? 1 : 0);
    apart.forEach(ask);
    for (Cohort cohort : byParent.values()) {
      HostState one = cohort.summary().getThrough() < position ? cohort.find(isAwaited) : null;
      if (one != null && singly) {
        cohort.forEachFollower(ask);
      } else if (one != null) {
        awaited.add(one, cohort.followers());
      }
    }
    return awaited;
  }
}
