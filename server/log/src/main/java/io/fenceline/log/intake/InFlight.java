package io.fenceline.log.intake;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceline.log.intake.PendingRequest.Kind;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongConsumer;

/** The requests that are admitted and unanswered, and how long the core will take to apply them. */
final class InFlight {
  private final Map<Kind, MeasuredCost> costs = new EnumMap<>(Kind.class);
  private final Multiset<String> lineWeights = HashMultiset.create();
  private int count;
  private int revokesWeight;
  private long nanos;
  private long revokesNanos;

  int count() {
    return count;
  }

  int weight() {
    return lineWeights.size();
  }

  int weightOf(String line) {
    return lineWeights.count(line);
  }

  int revokesWeight() {
    return revokesWeight;
  }

  long nanos() {
    return nanos;
  }

  long revokesNanos() {
    return revokesNanos;
  }

  long nanosFor(PendingRequest pending) {
    return costOf(pending).nanosFor(pending.weight());
  }

  /** Returns what takes it out again: see {@link Intake.Log#admit}. */
  LongConsumer add(PendingRequest pending, String line) {
    long expectedNanos = nanosFor(pending);
    int revokes = pending.kind() == Kind.REVOKE ? pending.weight() : 0;
    count++;
    lineWeights.add(line, pending.weight());
    revokesWeight += revokes;
    nanos += expectedNanos;
    revokesNanos += revokes > 0 ? expectedNanos : 0;
    return tookNanos -> {
      count--;
      checkState(count >= 0, "a request was settled twice");
      lineWeights.remove(line, pending.weight());
      revokesWeight -= revokes;
      nanos -= expectedNanos;
      revokesNanos -= revokes > 0 ? expectedNanos : 0;
      if (tookNanos != Intake.UNTIMED) {
        costOf(pending).took(pending.weight(), tookNanos);
      }
    };
  }

  private MeasuredCost costOf(PendingRequest pending) {
    return costs.computeIfAbsent(pending.kind(), _ -> new MeasuredCost());
  }
}
