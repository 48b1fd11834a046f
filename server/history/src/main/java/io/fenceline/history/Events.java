package io.fenceline.history;

import static com.google.common.base.Strings.emptyToNull;

import io.fenceline.protocol.pb.Fenced;
import io.fenceline.protocol.pb.Gap;
import io.fenceline.protocol.pb.Progress;
import io.fenceline.protocol.pb.RegistryChanged;
import io.fenceline.protocol.pb.Revoked;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.receipt.Cause;
import io.fenceline.receipt.Declaration;
import io.fenceline.receipt.HoldStep;
import io.fenceline.receipt.Manifest;
import io.fenceline.receipt.Member;
import io.fenceline.receipt.Moment;
import io.fenceline.receipt.Outcomes;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Roster;
import io.fenceline.receipt.Seal;
import io.fenceline.receipt.Target;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Translates the ledger's messages into the terms of receipts. */
final class Events {
  private Events() {}

  static Moment moment(io.fenceline.protocol.pb.Moment moment) {
    return Moment.ofMicros(moment.getEarliestMicros(), moment.getLatestMicros());
  }

  static List<Revoke> revokes(Revoked request, ClusterIdentity founding) {
    Moment requested = moment(request.getRequested());
    Moment accepted = moment(request.getAccepted());
    List<Revoke> revokes = new ArrayList<>(request.getItemsCount());
    for (RevokedItem item : request.getItemsList()) {
      Target target =
          new Target(
              item.getTarget().getPatient(),
              item.getTarget().getApp(),
              item.getTarget().getScope());
      HoldStep hold = holdStep(request, item);
      revokes.add(
          new Revoke(
              founding.cluster(),
              request.getFirst() + revokes.size(),
              target,
              item.getEpoch(),
              item.getKnown(),
              item.hasEnded() || hold != null ? Integer.valueOf(item.getEnded()) : null,
              emptyToNull(request.getCaseReference()),
              request.getRequester(),
              requested,
              accepted,
              founding.boundMillis(),
              request.getRegistryVersion(),
              hold,
              founding.recovery()));
    }
    return revokes;
  }

  private static @Nullable HoldStep holdStep(Revoked request, RevokedItem item) {
    HoldStep.Action action =
        switch (request.getAction()) {
          case ACTION_HOLD -> HoldStep.Action.HOLD;
          case ACTION_LIFT -> HoldStep.Action.LIFT;
          case ACTION_REVOKE ->
              request.getBar() ? HoldStep.Action.REVOKE_AND_BAR : HoldStep.Action.REVOKE;
          case UNRECOGNIZED -> throw new IllegalArgumentException("a request's action is unknown");
        };
    return action == HoldStep.Action.REVOKE && item.getCloses() == 0
        ? null
        : new HoldStep(action, item.getCovered(), item.getCloses(), request.getReason());
  }

  static List<Member> joined(RegistryChanged change) {
    return change.getJoinedList().stream()
        .map(j ->
            new Member(
                j.getComponent(),
                j.getInfo().getName(),
                j.getInfo().getKind(),
                j.getInfo().getOwner(),
                change.getHost(),
                change.getTable(),
                j.getInfo().getEnforcement()))
        .toList();
  }

  /** Null if the change leaves them as they are. */
  static @Nullable List<Declaration> declared(RegistryChanged change) {
    return !change.hasDeclared()
        ? null
        : change.getDeclared().getDeclarationsList().stream()
            .map(d -> new Declaration(d.getName(), d.getKind(), d.getOwner(), d.getCount()))
            .toList();
  }

  static Manifest manifest(io.fenceline.protocol.pb.Manifest m) {
    return new Manifest(
        new Manifest.Selection(
            emptyToNull(m.getCaseReference()),
            m.hasFromMicros() ? Moment.instant(m.getFromMicros()) : null,
            m.hasUntilMicros() ? Moment.instant(m.getUntilMicros()) : null),
        m.getThrough(),
        m.getRequester(),
        moment(m.getAt()),
        Base64.getEncoder().encodeToString(m.getContents().toByteArray()),
        m.getTallied(),
        gaps(m.getGapsList()));
  }

  static List<Manifest.Gap> gaps(List<Gap> gaps) {
    return gaps.stream()
        .map(gap ->
            new Manifest.Gap(
                Moment.instant(gap.getFromMicros()), Moment.instant(gap.getUntilMicros())))
        .toList();
  }

  /** What covers all of a seal's revokes. Of two fences of one component, the later one counts. */
  static ExceptionSet exceptions(io.fenceline.protocol.pb.Seal seal) {
    if (seal.getFencedCount() + seal.getExpiredTablesCount() == 0) {
      return ExceptionSet.EMPTY;
    }
    Map<Integer, Cause> fenced = new HashMap<>();
    seal.getFencedList().stream()
        .filter(f -> f.getAfter() < seal.getFirst())
        .sorted(Comparator.comparingLong(Fenced::getAfter))
        .forEachOrdered(f -> fenced.put(f.getComponent(), Cause.ofCode(f.getCauseValue())));
    return ExceptionSet.of(fenced, seal.getExpiredTablesList());
  }

  static List<Seal.Fence> partialFences(io.fenceline.protocol.pb.Seal seal) {
    return seal.getFencedList().stream()
        .filter(f -> f.getAfter() >= seal.getFirst() && f.getAfter() < seal.getLast())
        .map(f -> new Seal.Fence(f.getComponent(), f.getAfter(), Cause.ofCode(f.getCauseValue())))
        .toList();
  }

  /** All of it had stopped by the seal's moment, whatever an earlier stamp allows for. */
  static List<Seal.Work> openWork(io.fenceline.protocol.pb.Seal seal, Moment at, int entryVersion) {
    long latest = Moment.micros(at.latest());
    return seal.getOpenWorkList().stream()
        .map(w ->
            Seal.Work.of(
                w.getComponent(),
                Moment.instant(
                    w.hasStoppedMicros() ? Math.min(w.getStoppedMicros(), latest) : latest),
                w.getLifted() && entryVersion >= 6,
                w.hasKilledMicros() ? Moment.instant(Math.min(w.getKilledMicros(), latest)) : null))
        .toList();
  }

  static Outcomes outcomes(Roster roster, Progress progress) {
    NavigableMap<Integer, Cause> fenced = new TreeMap<>();
    Set<Integer> pending = new HashSet<>();
    progress
        .getComponentsValueMap()
        .forEach((component, code) -> {
          if (code == io.fenceline.protocol.pb.Cause.CAUSE_UNSPECIFIED_VALUE) {
            pending.add(component);
          } else {
            fenced.put(component, Cause.ofCode(code));
          }
        });
    Set<Integer> pendingTables = new HashSet<>(progress.getPendingTablesList());
    Set<Integer> expiredTables = new HashSet<>(progress.getExpiredTablesList());
    expiredTables.removeAll(pendingTables);
    return new Outcomes(roster, fenced, pending, expiredTables, pendingTables, true, List.of());
  }
}
