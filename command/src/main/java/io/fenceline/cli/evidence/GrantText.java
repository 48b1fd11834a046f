package io.fenceline.cli.evidence;

import static io.fenceline.cli.evidence.ReceiptCommands.orAll;

import io.fenceline.cli.common.TextTable;
import io.fenceline.client.GrantHistory;
import io.fenceline.client.HeldBy;
import io.fenceline.client.HistoryGap;
import io.fenceline.client.Hold;
import io.fenceline.client.ListedGrant;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A patient's grants, and the revokes that ended them, as tables. */
public final class GrantText {
  private GrantText() {}

  /** The grants as they are now. */
  public static String of(Target asked, List<ListedGrant> grants, List<HistoryGap> restores) {
    TextTable table = new TextTable("APP", "SCOPE", "EPOCH", "STATE");
    for (ListedGrant grant : grants) {
      Target target = grant.target();
      table.add(
          target.app(),
          target.scope(),
          grant.epoch(),
          state(grant.live(), grant.ends(), grant.hold()));
    }
    return (grants.isEmpty() ? none(asked, restores) : table) + ofRestores(restores);
  }

  public static String of(Target asked, GrantHistory history) {
    List<HistoryGap> restores = Objects.requireNonNullElse(history.restores(), List.of());
    if (history.grants().isEmpty()) {
      return none(asked, restores) + ofRestores(restores);
    }
    TextTable table = new TextTable("APP", "SCOPE", "EPOCH", "STATE", "ENDED BY");
    for (GrantHistory.Entry grant : history.grants()) {
      Target target = grant.target();
      boolean again = grant.live() && (!grant.endedBy().isEmpty() || grant.endedByRestores() > 0);
      String state =
          state(grant.live(), grant.ends(), grant.hold()) + (again ? " (granted again)" : "");
      table.add(target.app(), target.scope(), grant.epoch(), state, endedBy(grant));
    }
    StringBuilder text = new StringBuilder(table.toString());
    if (!history.receipts().isEmpty()) {
      text.append('\n').append(ofReceipts(history.receipts()));
    }
    if (history.grants().stream().anyMatch(grant -> !grant.perhapsEndedBy().isEmpty())) {
      text.append(
          "\n'perhaps': the revoke covered the grant, but the log cannot tell whether the grant was"
              + " live at that time.\n");
    }
    if (history.omittedThrough() != null) {
      text.append(
          "\nRevokes up to receipt %d were not examined; 'fenceline receipt search' lists them.\n"
              .formatted(history.omittedThrough()));
    }
    return text + ofRestores(restores);
  }

  /** What no answer from a restored cluster can know. */
  static String ofRestores(List<HistoryGap> restores) {
    return restores.stream()
        .map(gap ->
            "\nThe cluster was restored from a backup, so nothing is known of grants and revokes %s.\n"
                .formatted(
                    gap.from() == null
                        ? "for some time before " + gap.until()
                        : "between " + gap.from() + " and " + gap.until()))
        .collect(Collectors.joining());
  }

  static String ofReceipts(List<Receipt> receipts) {
    TextTable table =
        new TextTable("ID", "ACCEPTED", "PATIENT", "APP", "SCOPE", "BY", "ENDED IN ALL", "STATE");
    for (Receipt receipt : receipts) {
      Target target = receipt.target();
      table.add(
          receipt.id(),
          receipt.accepted().latest(),
          orAll(target.patient()),
          orAll(target.app()),
          orAll(target.scope()),
          receipt.requester(),
          ended(receipt),
          receipt.isComplete() ? "complete" : "pending");
    }
    return table.toString();
  }

  private static String ended(Receipt receipt) {
    return switch (receipt.action()) {
      case HOLD -> "none: a hold";
      case LIFT -> "none: a lift";
      case REVOKE, REVOKE_AND_BAR -> Objects.toString(receipt.ended(), receipt.known() ? "?" : "0");
    };
  }

  private static String state(boolean live, @Nullable Instant ends, @Nullable HeldBy hold) {
    boolean withdrawn = hold != null && hold.caseReference().equals(Hold.WITHDRAWN);
    String state =
        withdrawn
            ? "to be revoked"
            : !live ? "revoked" : ends == null ? "live" : "live until " + ends;
    return hold == null ? state : state + ", under " + hold.describe();
  }

  private static String endedBy(GrantHistory.Entry grant) {
    List<String> causes = new ArrayList<>();
    grant.perhapsEndedBy().forEach(id -> causes.add("perhaps receipt " + id));
    grant.endedBy().forEach(id -> causes.add("receipt " + id));
    if (grant.endedByRestores() > 0) {
      causes.add("a restore from a backup, or a revoke that the restore lost");
    }
    return String.join(", ", causes);
  }

  private static String none(Target asked, List<HistoryGap> restores) {
    return "Patient '%s' %s %s.\n"
        .formatted(
            Printable.of(asked.patient()),
            restores.isEmpty() ? "never granted" : "is not known to have granted",
            asked.app().isEmpty() ? "anything" : "anything to '" + Printable.of(asked.app()) + "'");
  }
}
