package io.fenceline.receipt;

import static io.fenceline.receipt.Checks.require;
import static java.util.Comparator.naturalOrder;
import static java.util.Objects.requireNonNull;

import io.fenceline.receipt.BundleSummary.Unheard;
import io.fenceline.receipt.BundleSummary.Unmet;
import io.fenceline.receipt.Manifest.Selection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What bundles of one case come to, if each begins at the time at which the one before ends. That
 * is how a case too large for one bundle is proven. It keeps none of their revokes, and checks no
 * proof.
 */
public final class BundleParts {
  final Set<Member> members = new LinkedHashSet<>();
  final Set<Integer> silentTables = new HashSet<>();
  final Set<Recovery> recoveries = new LinkedHashSet<>();
  final Set<Manifest.Gap> gaps = new LinkedHashSet<>();
  boolean followsARestore;

  private int count;
  private Selection selection;
  private Manifest manifest;
  private BundleSummary summary;
  private @Nullable Instant wholeUntil;

  public BundleParts(Bundle first) {
    manifest = first.header().manifest();
    selection = manifest.selection();
    summary = first.summary();
    wholeUntil = wholeUntil(first);
    note(first);
  }

  /** Throws {@link IllegalArgumentException} unless it is the next part. */
  public void add(Bundle next) {
    Selection of = next.header().manifest().selection();
    Instant seam = selection.until();
    require(
        seam != null
            && seam.equals(of.from())
            && Objects.equals(selection.caseReference(), of.caseReference()),
        "part "
            + (count + 1)
            + " does not begin where the one before ends: one was dropped or moved");
    require(wholeUntil != null && next.tally().isPresent(), "a part has no tally");
    if (!requireNonNull(wholeUntil).isBefore(seam)) {
      wholeUntil = wholeUntil(next);
    }
    manifest = next.header().manifest();
    selection = new Selection(selection.caseReference(), selection.from(), of.until());
    note(next);
    summary = sum(summary, next.summary());
  }

  public int count() {
    return count;
  }

  /** From the start of the first part to the end of the last. */
  public Selection selection() {
    return selection;
  }

  /** The last part's. */
  public Manifest manifest() {
    return manifest;
  }

  public BundleSummary summary() {
    return summary;
  }

  /** They hold every revoke of the selection before this time. Null if there is no tally. */
  public @Nullable Instant wholeUntil() {
    return wholeUntil;
  }

  private static @Nullable Instant wholeUntil(Bundle part) {
    return part.tally().map(tally -> tally.unverified().until()).orElse(null);
  }

  private void note(Bundle part) {
    count++;
    Evidence evidence = part.evidence();
    evidence.registry().forEach(step -> members.addAll(step.joined()));
    evidence.seals().forEach(seal -> silentTables.addAll(seal.statement().expiredTables()));
    evidence.rollCalls().forEach(call -> silentTables.addAll(call.statement().silentTables()));
    evidence.requests().stream()
        .map(Evidence.Request::recovery)
        .filter(Objects::nonNull)
        .forEach(recoveries::add);
    gaps.addAll(part.header().manifest().gaps());
    followsARestore |= part.followsARestore();
  }

  private BundleSummary sum(BundleSummary one, BundleSummary other) {
    Map<Integer, Unheard> unheard = new TreeMap<>();
    Map<Declaration, Unmet> absent = new LinkedHashMap<>();
    for (BundleSummary each : List.of(one, other)) {
      for (Unheard silent : each.notHeardFrom()) {
        unheard.merge(
            silent.component().number(),
            silent,
            (a, b) -> new Unheard(b.component(), b.cause(), a.revokes() + b.revokes()));
      }
      for (Unmet unmet : each.absent()) {
        absent.merge(
            unmet.declared(),
            unmet,
            (a, b) ->
                new Unmet(
                    a.declared(),
                    Math.min(a.registered(), b.registered()),
                    a.revokes() + b.revokes()));
      }
    }
    BinaryOperator<Instant> earlier = BinaryOperator.minBy(naturalOrder());
    BinaryOperator<Instant> later = BinaryOperator.maxBy(naturalOrder());
    return new BundleSummary(
        Math.addExact(one.revokes(), other.revokes()),
        one.ended() + other.ended(),
        one.endedNothing() + other.endedNothing(),
        one.uncounted() + other.uncounted(),
        one.restored() + other.restored(),
        one.withoutRollCall() + other.withoutRollCall(),
        earlier.apply(one.firstAccepted(), other.firstAccepted()),
        later.apply(one.lastAccepted(), other.lastAccepted()),
        later.apply(one.lastStale(), other.lastStale()),
        members.size(),
        new ArrayList<>(unheard.values()),
        new ArrayList<>(absent.values()));
  }
}
