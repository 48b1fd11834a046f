package io.fenceline.checker;

import static io.fenceline.checker.Answers.first;
import static io.fenceline.checker.Findings.Violation.FALSE_RECEIPTS;
import static io.fenceline.checker.Findings.Violation.INCOMPLETE_RECEIPTS;

import io.fenceline.checker.Line.Completed;
import io.fenceline.checker.Line.FullReceipt;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every accepted revoke gets a complete receipt, and nothing in it is untrue. */
final class ReceiptRules {
  /** A receipt may round its times to milliseconds. */
  private static final long ROUNDING_MICROS = 1_000;

  private final History history;
  private final Revokes revokes;
  private final Fleet fleet;
  private final Presence presence;
  private final Answers answers;
  private final RollCallRules rollCalls;
  private final Map<Integer, FullReceipt> sampled = new HashMap<>();
  private final Map<Long, IdSet> membersOfVersion = new HashMap<>();
  private final Map<Long, Integer> sizeOfVersion = new HashMap<>();
  private final LongAdder healthyFenced = new LongAdder();
  private final LongAdder acknowledged = new LongAdder();

  ReceiptRules(History history, Revokes revokes, Fleet fleet, Presence presence) {
    this.history = history;
    this.revokes = revokes;
    this.fleet = fleet;
    this.presence = presence;
    answers = new Answers(fleet, presence);
    rollCalls = new RollCallRules(history, fleet, presence, answers);
    history.all(FullReceipt.class).forEach(full -> sampled.put(full.line().request(), full.line()));
    for (Revoke revoke : revokes.all()) {
      Completed receipt = revoke.receipt;
      FullReceipt full = sampled.get(revoke.request.request());
      if (receipt != null) {
        sizeOfVersion.putIfAbsent(receipt.registryVersion(), receipt.registered());
        if (full != null) {
          membersOfVersion.computeIfAbsent(receipt.registryVersion(), _ -> members(full));
        }
      }
    }
  }

  void judge(Findings findings) {
    for (Revoke revoke : revokes.all()) {
      if (revoke.accepted.happened() && revoke.receipt == null && history.finish.happened()) {
        findings.add(INCOMPLETE_RECEIPTS, () -> revoke + " was accepted and never completed");
      }
      rollCalls.judgeAbsence(revoke, findings);
    }
    List<String> untruths =
        List.copyOf(revokes.all()).parallelStream()
            .flatMap(revoke -> untruth(revoke).map(why -> revoke + " " + why).stream())
            .toList();
    untruths.forEach(untruth -> findings.add(FALSE_RECEIPTS, () -> untruth));
  }

  int sampledInFull() {
    return sampled.size();
  }

  /**
   * Of the entries in receipts and roll calls that say that a component answered, or that a healthy
   * one did not, the latter. Being blocked says neither.
   */
  double healthyFencedShare() {
    long unheard = healthyFenced.sum() + rollCalls.healthySilent.sum();
    return (double) unheard / Math.max(1, unheard + acknowledged.sum() + rollCalls.confirmed.sum());
  }

  private Optional<String> untruth(Revoke revoke) {
    Completed receipt = revoke.receipt;
    if (receipt == null) {
      return Optional.empty();
    }
    IdSet fenced =
        IdSet.of(
            Stream.of(
                    receipt.barred(), receipt.exited(), receipt.released(), receipt.leaseExpired())
                .flatMapToInt(IdSet::stream));
    long from = revoke.due.micros();
    long to = revoke.completed.micros();
    acknowledged.add(receipt.acknowledged());
    healthyFenced.add(fenced.stream().filter(c -> !presence.unwell.touches(c, from, to)).count());
    IdSet members = membersOfVersion.getOrDefault(receipt.registryVersion(), IdSet.EMPTY);
    return untrueTime(revoke, receipt)
        .or(() -> untrueCause(revoke, receipt, fenced))
        .or(() -> untrueInFull(revoke, receipt, fenced))
        .or(() -> missingComponent(revoke, receipt))
        .or(() ->
            impossibleAnswer(revoke, receipt, c -> members.contains(c) && !fenced.contains(c)))
        .or(() -> rollCalls.untruth(revoke, receipt, members, fenced));
  }

  private Optional<String> untrueTime(Revoke revoke, Completed receipt) {
    Stamp requested = history.clocks.printed(receipt.requestedAt() - ROUNDING_MICROS);
    Stamp accepted = history.clocks.printed(receipt.acceptedAt() + ROUNDING_MICROS);
    long stale = receipt.lastStaleAt() - receipt.acceptedAt() - ROUNDING_MICROS;
    if (requested.surelyAfter(revoke.accepted)) {
      return Optional.of("says that it was requested after the client heard of its acceptance");
    } else if (revoke.due.surelyAfter(accepted)) {
      return Optional.of("says that it was accepted before it was sent");
    } else if (revoke.due.surelyAfter(revoke.lastStale.plus(ROUNDING_MICROS))) {
      return Optional.of("says that stale work had stopped before it was sent");
    } else if (stale > history.boundMicros()) {
      return Optional.of("puts its last stale moment past the bound");
    }
    return Optional.empty();
  }

  private Optional<String> untrueCause(Revoke revoke, Completed receipt, IdSet fenced) {
    long after = revoke.completed.micros() + presence.doubtMicros;
    IntStream gone = IntStream.concat(receipt.exited().stream(), receipt.released().stream());
    return first(fenced.stream().filter(c -> !fleet.has(c)), "names %d, which never started")
        .or(() ->
            first(
                gone.filter(c -> fleet.get(c).lastWorking > after),
                "shows component %d as gone, yet it worked afterwards"));
  }

  private Optional<String> untrueInFull(Revoke revoke, Completed receipt, IdSet fenced) {
    FullReceipt full = sampled.get(revoke.request.request());
    if (full == null) {
      return Optional.empty();
    } else if (!full.problem().isEmpty()) {
      return Optional.of("does not verify offline: " + full.problem());
    } else if (full.pending().size() > 0) {
      return Optional.of("is marked complete with " + full.pending() + " pending");
    } else if (!IdSet.of(
                full.fenced().stream()
                    .filter(c -> !full.blocked().contains(c) || full.twice().contains(c)))
            .equals(fenced)
        || full.blocked().size() != receipt.blocked()
        || full.acknowledged().size() != receipt.acknowledged()) {
      return Optional.of("changed after it was complete");
    } else if (!Objects.equals(members(full), membersOfVersion.get(receipt.registryVersion()))) {
      return Optional.of("lists other components than another receipt of its registry version");
    }
    return first(
        members(full).stream().filter(c -> !fleet.has(c)), "names %d, which never started");
  }

  private Optional<String> missingComponent(Revoke revoke, Completed receipt) {
    int accounted =
        receipt.acknowledged()
            + receipt.blocked()
            + receipt.barred().size()
            + receipt.exited().size()
            + receipt.released().size()
            + receipt.leaseExpired().size();
    int entries = accounted + receipt.repeats();
    if (entries != receipt.registered()) {
      return Optional.of("accounts for %d of %d".formatted(entries, receipt.registered()));
    } else if (sizeOfVersion.getOrDefault(receipt.registryVersion(), 0) != entries) {
      return Optional.of("differs in size from another receipt of its registry version");
    }
    int[] owed = presence.registered.throughout(early(revoke.due), late(revoke.accepted));
    if (owed.length > accounted) {
      return Optional.of("lists %d components of at least %d".formatted(accounted, owed.length));
    }
    IdSet members = membersOfVersion.get(receipt.registryVersion());
    return members == null
        ? Optional.empty()
        : first(IntStream.of(owed).filter(c -> !members.contains(c)), "leaves out component %d");
  }

  /** A receipt has one default outcome, which every component that it does not list has. */
  private Optional<String> impossibleAnswer(
      Revoke revoke, Completed receipt, IntPredicate unlisted) {
    if (receipt.blocked() > 0 && receipt.acknowledged() > 0) {
      return Optional.of("shows some components as blocked and others as acknowledged");
    }
    Answers.Kind kind = receipt.blocked() > 0 ? Answers.Kind.BLOCKED : Answers.Kind.ACKNOWLEDGED;
    int count = receipt.blocked() + receipt.acknowledged();
    return answers.impossible(kind, revoke.due, revoke.completed, count, unlisted);
  }

  private long early(Stamp at) {
    return at.micros() - presence.doubtMicros;
  }

  private long late(Stamp at) {
    return at.micros() + presence.doubtMicros;
  }

  private static IdSet members(FullReceipt full) {
    return IdSet.of(IntStream.concat(full.acknowledged().stream(), full.fenced().stream()));
  }
}
