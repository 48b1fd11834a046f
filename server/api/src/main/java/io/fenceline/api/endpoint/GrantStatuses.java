package io.fenceline.api.endpoint;

import static java.time.ZoneOffset.UTC;

import io.fenceline.api.endpoint.GrantPast.Ending;
import io.fenceline.api.endpoint.GrantPast.Known;
import io.fenceline.api.endpoint.GrantPast.Stop;
import io.fenceline.client.GrantStatus;
import io.fenceline.client.GrantStatus.Remark;
import io.fenceline.client.GrantStatus.State;
import io.fenceline.client.ListedGrant;
import io.fenceline.receipt.HoldStep.Action;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Recovery;
import io.fenceline.receipt.Target;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts a grant's past into the state, the reasons and the time that people are shown. It claims
 * only what a receipt proves. Its methods block.
 *
 * @param holdsOmittedThrough if present, the holds up to this id were not examined
 */
record GrantStatuses(PastRecords records, @Nullable Long holdsOmittedThrough) {
  /** Who revokes a grant at its end. No token can have this name. */
  private static final String END_DATE = "(end date)";

  /** A lift or a grant may have been lost there. */
  private static final String EXCEPT_IN_A_GAP = ", except perhaps in a later gap of the history";

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss 'UTC'", Locale.ROOT).withZone(UTC);

  private static final DateTimeFormatter MOMENT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS 'UTC'", Locale.ROOT).withZone(UTC);

  GrantStatus of(ListedGrant grant, GrantPast past) {
    Long end = past.lastEnd();
    boolean ended = end == null || end != GrantPast.NOW;
    State state = ended ? State.REVOKED : State.of(grant.live(), grant.hold());
    Stop stop = end == null || state == State.LIVE ? null : past.stopBefore(end);
    List<Long> open = past.openHolds();
    List<Remark> reasons = new ArrayList<>();
    if (stop != null && end != null) {
      reasons.addAll(ofStop(stop, end, past));
    }
    open.forEach(id -> reasons.add(new Remark(id, ofOpenHold(records.receipt(id), ended))));
    if (state != State.LIVE && holdsOmittedThrough != null) {
      String omitted = "the holds up to receipt %d were not examined, so some may be missing here";
      reasons.add(new Remark(holdsOmittedThrough, omitted.formatted(holdsOmittedThrough)));
    }
    List<Ending> endings = past.endings();
    return new GrantStatus(
        state,
        !ended && endings.stream().anyMatch(each -> each.kind() != Ending.Kind.PERHAPS_REVOKE),
        stop == null
            ? null
            : new GrantStatus.Stopped(stop.receipt().id(), stop.receipt().lastStale()),
        open,
        past.isUnconfirmed(),
        caveat(stop, ended && !endings.isEmpty() ? endings.getLast() : null),
        reasons,
        endings.stream().map(ending -> ofEnding(ending, past)).toList());
  }

  private List<Remark> ofStop(Stop stop, long end, GrantPast past) {
    Receipt proof = stop.receipt();
    String text =
        proof.isComplete()
            ? "receipt %d proves that it has had no access since %s"
            : "receipt %d is pending, and allows no access after %s";
    List<Remark> remarks = new ArrayList<>();
    remarks.add(
        new Remark(
            proof.id(),
            text.formatted(proof.id(), since(proof))
                + (records.precedesGap(proof) ? EXCEPT_IN_A_GAP : "")));
    Recovery recovery = records.recoveryBefore(stop.start());
    if (recovery != null && past.wasHeldBy(recovery, stop.start(), end) == Known.PERHAPS) {
      remarks.add(
          new Remark(
              recovery.id(),
              "if recovery %d still held it then, it has had none since %s"
                  .formatted(recovery.id(), since(records.receipt(recovery.id())))));
    }
    return remarks;
  }

  private String ofOpenHold(Receipt hold, boolean ended) {
    String kind = hold.action() == Action.HOLD ? "hold" : "bar";
    String name =
        records.isRecovery(hold.id())
            ? "recovery " + hold.id()
            : "%s %d of case \"%s\"".formatted(kind, hold.id(), hold.caseReference());
    if (ended) {
      return name + " is open, and covers it";
    }
    return records.isRecovery(hold.id())
        ? name
            + " holds it until it is confirmed, as it may have been revoked in the recovery's gap"
        : name + ", since " + since(hold);
  }

  private @Nullable String caveat(@Nullable Stop stop, @Nullable Ending last) {
    List<Receipt> relied =
        Stream.of(
                stop == null ? null : stop.receipt(),
                last == null || last.kind() == Ending.Kind.RESTORE
                    ? null
                    : records.receipt(last.position()))
            .filter(Objects::nonNull)
            .toList();
    if (!relied.stream().allMatch(Receipt::isComplete)) {
      return "its receipt is pending";
    }
    int weak = relied.stream().mapToInt(records::weakGuards).max().orElse(0);
    if (weak > 0) {
      return weak + (weak == 1 ? " component" : " components") + " not fully guarded";
    }
    return relied.stream().anyMatch(receipt -> receipt.absent() != null)
        ? "declared components were absent"
        : null;
  }

  private Remark ofEnding(Ending ending, GrantPast past) {
    long at = ending.position();
    if (ending.kind() == Ending.Kind.RESTORE) {
      return new Remark(
          null, "a restore from a backup, which has no receipt, or a revoke that the restore lost");
    }
    Receipt receipt = records.receipt(at);
    StringBuilder text = new StringBuilder(ending.kind() == Ending.Kind.REVOKE ? "" : "perhaps ");
    text.append("receipt ").append(at).append(", ");
    String accepted = MOMENT.format(receipt.accepted().latest());
    if (PastRecords.repeatsLostRevoke(receipt)) {
      text.append("a revoke from the recovery's gap, which was repeated at ").append(accepted);
    } else {
      text.append(cause(receipt, accepted)).append(doubt(at, past));
      if (receipt.requester().equals(END_DATE) && !doubt(at, past).isEmpty()) {
        text.append("; if the gap moved that end later, it had access for longer");
      }
    }
    // The holds of earlier lives are not looked for, since that could lead far into the archive.
    Stop stop = Long.valueOf(at).equals(past.lastEnd()) ? past.stopBefore(at) : null;
    if (stop != null && stop.receipt().id() != at) {
      long id = stop.receipt().id();
      text.append(
              "; %s %d had stopped its access since %s"
                  .formatted(
                      records.isRecovery(id) ? "recovery" : "hold", id, since(stop.receipt())))
          .append(stop.receipt().cluster().equals(receipt.cluster()) ? "" : EXCEPT_IN_A_GAP);
    }
    return new Remark(at, text.toString());
  }

  /** Nothing marks a revoke that someone repeated by hand, so any may be such a repeat. */
  private String doubt(long end, GrantPast past) {
    Recovery recovery = records.recoveryBefore(end);
    return switch (recovery == null ? Known.NO : past.wasHeldBy(recovery, end, end)) {
      case NO -> "";
      case YES -> ", unless it had already been revoked in the recovery's gap";
      case PERHAPS ->
          "; if the recovery still held it then, it may already have been revoked in the gap";
    };
  }

  private static String cause(Receipt receipt, String accepted) {
    if (PastRecords.endsUnconfirmed(receipt)) {
      return "a revoke at " + accepted + ", as nobody had confirmed the grant after the recovery";
    }
    if (!receipt.requester().equals(END_DATE)) {
      return "a revoke of " + reach(receipt.target()) + ", accepted at " + accepted;
    }
    // Grants that end together share a request, whose time spans their dates.
    String first = TIME.format(receipt.requested().earliest());
    String last = TIME.format(receipt.requested().latest());
    return "its end date, " + (first.equals(last) ? first : "between " + first + " and " + last);
  }

  private static String reach(Target target) {
    if (target.patient().isEmpty()) {
      return "the whole app";
    }
    if (target.app().isEmpty()) {
      return "the whole patient";
    }
    return target.scope().isEmpty() ? "all of the patient's grants to this app" : "this grant";
  }

  /** Rounded up, since the claim must hold. */
  private static String since(Receipt receipt) {
    return MOMENT.format(receipt.lastStale().plusNanos(999_999));
  }
}
