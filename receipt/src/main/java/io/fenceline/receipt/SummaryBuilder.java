package io.fenceline.receipt;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link BundleSummary} from revokes in order of id. Neighbours mostly have the same
 * exceptions, so those are counted once for each run of them.
 */
final class SummaryBuilder {
  /**
   * Revokes from {@code first} on that the same components did not confirm. It can reach {@code
   * limit}.
   */
  private record Run(List<Seal.Fence> fences, List<Integer> tables, long first, long limit) {}

  private final NavigableMap<Long, Seal> seals;
  private final NavigableMap<Long, RollCall.Statement> rollCalls;
  private final Map<Integer, BundleSummary.Unheard> unheard = new TreeMap<>();
  private final Map<Declaration, BundleSummary.Unmet> unmet = new LinkedHashMap<>();

  private Roster roster = Roster.EMPTY;
  private @Nullable Run run;
  private int inRun;
  private int inVersion;
  private long lastId;

  private int revokes;
  private long ended;
  private int endedNothing;
  private int uncounted;
  private int restored;
  private int withoutRollCall;
  private int components;
  private Instant firstAccepted = Instant.MAX;
  private Instant lastAccepted = Instant.MIN;
  private Instant lastStale = Instant.MIN;

  /** Takes the statements by their first ids. */
  SummaryBuilder(NavigableMap<Long, Seal> seals, NavigableMap<Long, RollCall.Statement> rollCalls) {
    this.seals = seals;
    this.rollCalls = rollCalls;
  }

  /** The next revokes have this registry version, in which these members are new. */
  void use(Roster next, List<Member> joined) {
    endVersion();
    roster = next;
    components += joined.size();
  }

  void add(Revoke revoke) {
    long id = revoke.id();
    Map.Entry<Long, Seal> sealed = seals.floorEntry(id);
    if (id <= lastId || sealed == null || sealed.getValue().last() < id) {
      throw new IllegalArgumentException("revoke " + id + " is out of order, or has no seal");
    }
    lastId = id;
    Seal seal = sealed.getValue();
    Map.Entry<Long, RollCall.Statement> called = rollCalls.floorEntry(id);
    if (called != null && id <= called.getValue().last()) {
      extendRun(called.getValue().silent(), called.getValue().silentTables(), id);
    } else {
      extendRun(seal.fenced(), seal.expiredTables(), id);
      withoutRollCall += seal.blockedAtHost() ? 1 : 0;
    }
    revokes++;
    inVersion++;
    ended += requireNonNullElse(revoke.ended(), 0);
    endedNothing += revoke.endedNothing() ? 1 : 0;
    uncounted += revoke.ended() == null ? 1 : 0;
    restored += seal.restored() == null ? 0 : 1;
    Instant accepted = revoke.accepted().latest();
    Instant stale = revoke.lastStale(seal.at());
    firstAccepted = accepted.isBefore(firstAccepted) ? accepted : firstAccepted;
    lastAccepted = accepted.isAfter(lastAccepted) ? accepted : lastAccepted;
    lastStale = stale.isAfter(lastStale) ? stale : lastStale;
  }

  BundleSummary finish() {
    endVersion();
    return new BundleSummary(
        revokes,
        ended,
        endedNothing,
        uncounted,
        restored,
        withoutRollCall,
        firstAccepted,
        lastAccepted,
        lastStale,
        components,
        List.copyOf(unheard.values()),
        List.copyOf(unmet.values()));
  }

  private void extendRun(List<Seal.Fence> fences, List<Integer> tables, long id) {
    if (run == null
        || id > run.limit()
        || !run.fences().equals(fences)
        || !run.tables().equals(tables)) {
      endRun();
      long limit =
          fences.stream()
              .mapToLong(Seal.Fence::after)
              .filter(after -> after >= id)
              .min()
              .orElse(Long.MAX_VALUE);
      run = new Run(fences, tables, id, limit);
    }
    inRun++;
  }

  private void endRun() {
    if (run != null) {
      for (Component c :
          Outcomes.of(roster, run.fences(), run.tables(), false, run.first()).exceptions()) {
        BundleSummary.Unheard before = unheard.get(c.number());
        unheard.put(
            c.number(),
            new BundleSummary.Unheard(
                c.member(),
                requireNonNull(c.cause()),
                inRun + (before == null ? 0 : before.revokes())));
      }
    }
    run = null;
    inRun = 0;
  }

  private void endVersion() {
    endRun();
    Absent absent = roster.allAbsent();
    if (absent != null) {
      for (Absent.Shortfall each : absent.declarations()) {
        unmet.merge(
            each.declared(),
            new BundleSummary.Unmet(each.declared(), each.registered(), inVersion),
            (one, other) ->
                new BundleSummary.Unmet(
                    one.declared(),
                    Math.min(one.registered(), other.registered()),
                    one.revokes() + other.revokes()));
      }
    }
    inVersion = 0;
  }
}
