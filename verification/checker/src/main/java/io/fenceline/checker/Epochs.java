package io.fenceline.checker;

import io.fenceline.checker.Line.Scope;
import java.util.Comparator;
import java.util.List;

/**
 * What one grant's epoch must have been, and may have been, judged from the requests alone. A
 * request of unknown outcome may have counted at any moment after it was due, or never.
 */
final class Epochs {
  static final Epochs NEVER_REVOKED = new Epochs(List.of());

  /** The requests that may have counted, in the order in which they were due. */
  private final List<Revoke> possible;

  /** The accepted ones, in log order. */
  final List<Revoke> accepted;

  /** After accepted revoke i, the epoch was at least this. Strictly rising. */
  private final int[] leastAfter;

  Epochs(List<Revoke> covering) {
    possible =
        covering.stream()
            .filter(revoke -> !revoke.changedNothing)
            .sorted(Comparator.comparingLong(revoke -> revoke.due.micros()))
            .toList();
    accepted =
        covering.stream()
            .filter(revoke -> revoke.accepted.happened())
            .sorted(Comparator.comparingLong(revoke -> revoke.position))
            .toList();
    leastAfter = new int[accepted.size()];
    for (int i = 0; i < leastAfter.length; i++) {
      Revoke revoke = accepted.get(i);
      leastAfter[i] =
          Math.max(leastBefore(i) + 1, revoke.request.scope() == Scope.GRANT ? revoke.epoch : 0);
    }
  }

  int leastBefore(int acceptedIndex) {
    return acceptedIndex == 0 ? 0 : leastAfter[acceptedIndex - 1];
  }

  int unknownOutcomes() {
    return possible.size() - accepted.size();
  }

  /** The accepted revokes whose new epoch is surely above this one. */
  List<Revoke> above(int epoch) {
    int first = Math.clamp(epoch, 0, leastAfter.length);
    while (first > 0 && leastAfter[first - 1] > epoch) {
      first--;
    }
    return accepted.subList(first, accepted.size());
  }

  /** Whether a revoke of this epoch had surely been accepted by then. */
  boolean surelyEnded(int epoch, Stamp at) {
    for (Revoke revoke : above(epoch)) {
      if (at.surelyAfter(revoke.accepted)) {
        return true;
      }
    }
    return false;
  }

  /** Whether enough revokes had been sent by then to have ended this epoch. */
  boolean possiblyEnded(int epoch, Stamp at) {
    return epoch < 0 || (epoch < possible.size() && !possible.get(epoch).due.surelyAfter(at));
  }
}
