package io.fenceline.api.endpoint;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.Recovered;
import io.fenceline.history.History;
import io.fenceline.history.Query;
import io.fenceline.receipt.HoldStep.Action;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Recovery;
import io.fenceline.receipt.Target;
import io.fenceline.receipt.WeakGuards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one answer about a patient reads from the history, each thing once, since thousands of
 * grants may ask for the same. Its methods block.
 */
final class PastRecords {
  private final History history;
  private final long through;
  private final NavigableMap<Long, Recovery> recoveries = new TreeMap<>();
  private final Map<Long, Receipt> receipts = new HashMap<>();
  private final Map<List<Long>, Long> confirmations = new HashMap<>();
  private final Map<Long, Long> emptied = new HashMap<>();
  private final Map<Long, Integer> weakGuards = new HashMap<>();

  /** Sees the history up to a position, and takes the receipts that have been read already. */
  PastRecords(History history, long through, List<Receipt> read) {
    this.history = history;
    this.through = through;
    history.recoveries().forEach(recovery -> recoveries.put(recovery.id(), recovery));
    read.forEach(receipt -> receipts.put(receipt.id(), receipt));
  }

  Receipt receipt(long id) {
    return receipts.computeIfAbsent(id, _ -> history.compact(id).orElseThrow());
  }

  /** How many of a receipt's components were not fully guarded. */
  int weakGuards(Receipt receipt) {
    if (receipt.fullyGuarded() == null) {
      return 0;
    }
    return weakGuards.computeIfAbsent(
        receipt.registryVersion(),
        version ->
            WeakGuards.among(history.roster(version).orElseThrow().members().stream())
                .members()
                .size());
  }

  boolean isRecovery(long id) {
    return recoveries.containsKey(id);
  }

  @Nullable Recovery recoveryBefore(long position) {
    Map.Entry<Long, Recovery> last = recoveries.lowerEntry(position);
    return last == null ? null : last.getValue();
  }

  /** Whether a restore or a recovery has come since this receipt. */
  boolean precedesGap(Receipt receipt) {
    return !receipt.cluster().equals(history.cluster());
  }

  /** The recovery's first confirmation after a position, or {@link GrantPast#NOW}. */
  long confirmationAfter(Recovery recovery, long position) {
    if (position >= through) {
      return GrantPast.NOW;
    }
    return confirmations.computeIfAbsent(
        List.of(recovery.id(), position),
        _ -> history.confirmationAfter(recovery.id(), position, through).orElse(GrantPast.NOW));
  }

  /**
   * A position from which the recovery held no grant, or {@link GrantPast#NOW} if the first page of
   * each of its two cases does not account for them all.
   */
  long emptiedAt(Recovery recovery) {
    return emptied.computeIfAbsent(recovery.id(), _ -> countDown(recovery));
  }

  private long countDown(Recovery recovery) {
    long left = requireNonNull(receipt(recovery.id()).hold()).covered();
    if (left == 0) {
      return recovery.id();
    }
    long firstConfirmation = confirmationAfter(recovery, recovery.id());
    NavigableMap<Long, Receipt> steps = new TreeMap<>();
    Stream.of(Recovered.caseOf(recovery.id()), Recovered.caseOfUnconfirmed(recovery.id()))
        .map(name ->
            new Query(new Target("", "", ""), name, null, null, recovery.id(), Query.MAX_LIMIT))
        .flatMap(query -> history.search(query.includingHolds(), through).receipts().stream())
        .forEach(step -> steps.put(step.id(), step));
    for (Receipt step : steps.values()) {
      if (step.action() == Action.LIFT && requireNonNull(step.hold()).closes() == recovery.id()) {
        // The one that frees no grant says that none is left.
        left = step.hold().covered() == 0 ? 0 : left - step.hold().covered();
      } else if (step.id() < firstConfirmation || endsUnconfirmed(step)) {
        left -= requireNonNullElse(step.ended(), 0);
      }
      if (left <= 0) {
        return step.id();
      }
    }
    return GrantPast.NOW;
  }

  /** Whether {@code fenceline recover} repeated this revoke from a gap. */
  static boolean repeatsLostRevoke(Receipt receipt) {
    return receipt.recovery() != null
        && Recovered.caseOf(receipt.recovery().id()).equals(receipt.caseReference());
  }

  /** Whether {@code fenceline recover finish} made this revoke. */
  static boolean endsUnconfirmed(Receipt receipt) {
    return receipt.recovery() != null
        && Recovered.caseOfUnconfirmed(receipt.recovery().id()).equals(receipt.caseReference());
  }
}
