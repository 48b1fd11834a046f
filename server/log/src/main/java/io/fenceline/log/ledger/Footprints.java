package io.fenceline.log.ledger;

import io.fenceline.protocol.pb.Hold;
import io.fenceline.protocol.pb.HoldQuery;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.util.List;
import java.util.Objects;

/**
 * Says what each kind of request reads and writes, for the leader to weigh it by. A new kind does
 * not compile until it is listed here. No entry's outcome depends on this.
 */
public final class Footprints {
  /**
   * What one request goes through.
   *
   * @param targets those whose patients' rows it reads, and whose grants it may change
   * @param rows how many other small rows it reads or writes
   * @param bytes what it reads beside those, or 0 if that is no more than the request's own size
   */
  public record Footprint(List<Target> targets, int rows, long bytes) {
    static Footprint of(List<Target> targets) {
      return new Footprint(targets, 0, 0);
    }
  }

  private final Ledger ledger;

  public Footprints(Ledger ledger) {
    this.ledger = ledger;
  }

  public Footprint of(Request request) {
    return switch (request.getKindCase()) {
      case GRANT, REVOKE, GROUP, LOOKUP, PREVIEW, LIST, HOLD, CONFIRM ->
          Footprint.of(Requests.targets(request));
      case LIFT -> ofLift(request.getLift().getHoldsList());
      case LIST_HOLDS -> ofPage(request.getListHolds());
      case LIST_RECOVERED ->
          new Footprint(List.of(), Confirmations.PAGE_APPS, Confirmations.PAGE_BYTES);
      case READ_CONSENTS -> new Footprint(List.of(), request.getReadConsents().getRowsCount(), 0);
      case WRITE_CONSENTS -> new Footprint(List.of(), request.getWriteConsents().getRowsCount(), 0);
      // Each has a few rows, or works in memory on what the request itself lists.
      case SETTING,
          SYNC,
          DECLARE,
          MANIFEST,
          FLEET_UPGRADED,
          OPEN_RECOVERY,
          FORGET_GAP,
          STORE,
          ERASURES,
          KIND_NOT_SET ->
          Footprint.of(List.of());
    };
  }

  /** A lift names only ids. Their targets cost a read each, and matter only for large rows. */
  private Footprint ofLift(List<Long> ids) {
    if (!ledger.loads().hasLargeRows()) {
      return new Footprint(List.of(), ids.size(), 0);
    }
    OpenHolds holds = ledger.holds();
    List<Target> targets =
        ids.stream()
            .filter(id -> holds.closed(id) == null)
            .map(holds::get)
            .filter(Objects::nonNull)
            .map(Hold::getTarget)
            .toList();
    return new Footprint(targets, ids.size() - targets.size(), 0);
  }

  private Footprint ofPage(HoldQuery page) {
    if (!page.getPatient().isEmpty()) {
      return Footprint.of(List.of(Target.newBuilder().setPatient(page.getPatient()).build()));
    }
    int open = ledger.holds().mostIn(page);
    return new Footprint(List.of(), open, (long) open * ledger.holds().largestBytes());
  }
}
