package io.fenceline.drill.fault;

import io.fenceline.drill.workload.Fault.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/** A machine's skewed time as a function of its kernel's, the future included. */
final class Timeline {
  private record Piece(
      long kernelNanos, long bootNanos, double rate, long stepMicros, long syncNanos) {
    long bootAt(long kernel) {
      long elapsed = kernel - kernelNanos;
      return bootNanos + elapsed + (long) (elapsed * (rate - 1));
    }
  }

  private final List<Piece> pieces = new ArrayList<>();
  private final int skews;

  /** Where rates overlap the later one holds. Steps and slow syncs add up. */
  Timeline(List<Skew> all) {
    skews = all.size();
    TreeSet<Long> changes = new TreeSet<>();
    for (Skew skew : all) {
      changes.add(skew.fromNanos());
      changes.add(skew.toNanos());
    }
    changes.remove(Skew.NEVER_NANOS);
    pieces.add(new Piece(0, 0, 1, 0, 0));
    for (long at : changes) {
      double rate = 1;
      long stepMicros = 0;
      long syncNanos = 0;
      for (Skew skew : all) {
        if (skew.covers(at)) {
          rate = skew.action() == Action.CLOCK_RATE ? skew.amount() : rate;
          stepMicros += skew.action() == Action.CLOCK_STEP ? (long) (skew.amount() * 1e6) : 0;
          syncNanos += skew.action() == Action.SLOW_DISK ? (long) (skew.amount() * 1e6) : 0;
        }
      }
      pieces.add(new Piece(at, pieces.getLast().bootAt(at), rate, stepMicros, syncNanos));
    }
  }

  int skews() {
    return skews;
  }

  long bootNanosAt(long kernelNanos) {
    return pieceAt(kernelNanos).bootAt(kernelNanos);
  }

  /** How far the wall clock is ahead. What it gained at a wrong rate, it keeps. */
  long wallOffsetMicrosAt(long kernelNanos) {
    Piece piece = pieceAt(kernelNanos);
    return (piece.bootAt(kernelNanos) - kernelNanos) / 1000 + piece.stepMicros();
  }

  long extraSyncNanosAt(long kernelNanos) {
    return pieceAt(kernelNanos).syncNanos();
  }

  long kernelNanosAt(long bootNanos) {
    int i = pieces.size() - 1;
    while (i > 0 && pieces.get(i).bootNanos() > bootNanos) {
      i--;
    }
    Piece piece = pieces.get(i);
    long elapsed = bootNanos - piece.bootNanos();
    return piece.kernelNanos() + elapsed + (long) (elapsed * (1 / piece.rate() - 1));
  }

  private Piece pieceAt(long kernelNanos) {
    int i = pieces.size() - 1;
    while (i > 0 && pieces.get(i).kernelNanos() > kernelNanos) {
      i--;
    }
    return pieces.get(i);
  }
}
