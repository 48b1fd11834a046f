package io.fenceline.sim;

import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.HoldRequest;
import io.fenceline.protocol.pb.LiftRequest;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** What has been revoked, worked out from the committed requests without any of the ledger. */
final class Truth {
  /**
   * A revoke counts from when it was proposed. It was on a majority no earlier, so this is the
   * strictest reading of "accepted".
   */
  record Revoke(
      long position, Target target, long acceptedNanos, boolean byEndDate, Action action) {
    Revoke(long position, Target target, long acceptedNanos, boolean byEndDate) {
      this(position, target, acceptedNanos, byEndDate, Action.REVOKE);
    }

    boolean covers(Target grant) {
      return matches(target.getPatient(), grant.getPatient())
          && matches(target.getApp(), grant.getApp())
          && matches(target.getScope(), grant.getScope());
    }

    private static boolean matches(String part, String grantsPart) {
      return part.isEmpty() || part.equals(grantsPart);
    }

    @Override
    public String toString() {
      return "%s %d of {%s}, accepted at %s"
          .formatted(action, position, target, Timeline.format(acceptedNanos));
    }
  }

  /** Holds and lifts take positions and get receipts, as revokes do. */
  enum Action {
    REVOKE,
    HOLD,
    LIFT
  }

  /** A hold counts until the entry that closes it has been committed. */
  static final class Hold {
    final Revoke placed;
    long closedNanos = Long.MAX_VALUE;
    long closedPosition = Long.MAX_VALUE;

    Hold(Revoke placed) {
      this.placed = placed;
    }

    boolean isOpen() {
      return closedPosition == Long.MAX_VALUE;
    }
  }

  private record Epoch(Target grant, int number) {}

  final List<Revoke> revokes = new ArrayList<>();
  final Map<Long, Hold> holds = new LinkedHashMap<>();
  private final Set<Epoch> granted = new HashSet<>();
  private final Map<String, Long> firstPositionOfKey = new HashMap<>();
  private final Map<Epoch, Long> endsMicros = new HashMap<>();

  /** The epoch in which each was last granted, in the order of their first grants. */
  private final Map<Target, Integer> liveEpochs = new LinkedHashMap<>();

  private final Timeline time;

  Truth(Timeline time) {
    this.time = time;
  }

  void committed(Consensus.Entry entry) {
    LogEntry parsed = entry.parsed();
    time.trace(() -> "committed " + parsed);
    Request request = parsed.getRequest().getRequest();
    committed(request.getRevoke(), entry);
    request.getGroup().getRevokesList().forEach(revoke -> committed(revoke, entry));
    if (request.hasHold()) {
      committed(request.getHold(), entry);
    }
    committed(request.getLift(), entry);
    long orderedMicros = parsed.getRequest().getOrdered().getEarliestMicros();
    request.getGrant().getItemsList().forEach(item -> granted(item, orderedMicros));
    if (parsed.hasExpiry()) {
      expire(parsed.getExpiry().getPassedMicros(), entry);
    }
  }

  private void granted(GrantItem item, long orderedMicros) {
    Target grant = item.getTarget();
    long end = item.getEndsMicros();
    if (item.getEpoch() == epoch(grant)
        && (end == 0 || end > orderedMicros)
        && holdsOf(grant).noneMatch(Hold::isOpen)) {
      liveEpochs.put(grant, item.getEpoch());
      granted.add(new Epoch(grant, item.getEpoch()));
    }
  }

  boolean wasGranted(Target grant, int epoch) {
    return granted.contains(new Epoch(grant, epoch));
  }

  /** Whether a hold that was open at one position is closed at a later one. */
  boolean closedAHoldBetween(long before, long after) {
    return holds.values().stream()
        .anyMatch(hold ->
            hold.placed.position() <= before
                && before < hold.closedPosition
                && hold.closedPosition <= after);
  }

  /** Every hold that has covered the grant, open or not. */
  Stream<Hold> holdsOf(Target grant) {
    return holds.values().stream().filter(hold -> hold.placed.covers(grant));
  }

  /** An end date revokes only the epoch that was given it, and never early. */
  private void expire(long passedMicros, Consensus.Entry entry) {
    List<Target> due =
        liveEpochs.keySet().stream()
            .filter(grant -> liveEnd(grant) != 0 && liveEnd(grant) <= passedMicros)
            .sorted(Comparator.comparingLong(this::liveEnd))
            .toList();
    for (Target grant : due) {
      Revoke revoke = new Revoke(revokes.size() + 1, grant, entry.proposedNanos(), true);
      Violation.unless(
          entry.proposedNanos() >= liveEnd(grant) * Timeline.MICROS,
          Violation.Kind.WRONG_REFUSAL,
          () -> revoke + ", came before its end date");
      revokes.add(revoke);
    }
  }

  private long liveEnd(Target grant) {
    int epoch = epoch(grant);
    return liveEpochs.getOrDefault(grant, -1) == epoch ? endMicros(grant, epoch) : 0;
  }

  /** The first request for an epoch settles its end date, or 0 for none. */
  long planEnd(Target grant, int epoch, long micros) {
    return endsMicros.computeIfAbsent(new Epoch(grant, epoch), _ -> micros);
  }

  long endMicros(Target grant, int epoch) {
    return endsMicros.getOrDefault(new Epoch(grant, epoch), 0L);
  }

  private void committed(RevokeRequest request, Consensus.Entry entry) {
    if (firstPositionOfKey.putIfAbsent(request.getIdempotencyKey(), revokes.size() + 1L) == null) {
      for (Target target : request.getTargetsList()) {
        revokes.add(new Revoke(revokes.size() + 1, target, entry.proposedNanos(), false));
      }
    }
  }

  private void committed(HoldRequest request, Consensus.Entry entry) {
    if (firstPositionOfKey.putIfAbsent(request.getIdempotencyKey(), revokes.size() + 1L) == null) {
      for (Target target : request.getTargetsList()) {
        revokes.add(
            new Revoke(revokes.size() + 1, target, entry.proposedNanos(), false, Action.HOLD));
        holds.put(revokes.getLast().position(), new Hold(revokes.getLast()));
      }
    }
  }

  private void committed(LiftRequest request, Consensus.Entry entry) {
    Action action = request.getRevoke() ? Action.REVOKE : Action.LIFT;
    for (long id : request.getHoldsList()) {
      Hold hold = Objects.requireNonNull(holds.get(id));
      if (hold.isOpen()) {
        hold.closedNanos = time.now();
        hold.closedPosition = revokes.size() + 1L;
        revokes.add(
            new Revoke(
                hold.closedPosition, hold.placed.target(), entry.proposedNanos(), false, action));
      }
    }
  }

  /** The first position of the request with this key, or 0 if none has been committed. */
  long firstPosition(String key) {
    return firstPositionOfKey.getOrDefault(key, 0L);
  }

  int epoch(Target grant) {
    return after(grant, 0).size();
  }

  /** The revokes that an epoch of this grant is older than. */
  List<Revoke> after(Target grant, int epoch) {
    return revokes.stream()
        .filter(revoke -> revoke.action() == Action.REVOKE && revoke.covers(grant))
        .skip(epoch)
        .toList();
  }
}
