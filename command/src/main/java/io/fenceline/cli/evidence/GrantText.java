package io.fenceline.cli.evidence;

import static io.fenceline.cli.evidence.ReceiptCommands.orAll;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Joiner;
import io.fenceline.cli.common.TextTable;
import io.fenceline.client.GrantHistory;
import io.fenceline.client.GrantStatus;
import io.fenceline.client.GrantStatus.State;
import io.fenceline.client.HeldBy;
import io.fenceline.client.HistoryGap;
import io.fenceline.client.Hold;
import io.fenceline.client.ListedGrant;
import io.fenceline.client.Search;
import io.fenceline.receipt.Printable;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
          state(State.of(grant.live(), grant.hold()), grant.ends(), grant.hold()));
    }
    return (grants.isEmpty() ? none(asked, restores) : table) + ofRestores(restores);
  }

  public static String of(Target asked, GrantHistory history) {
    List<HistoryGap> restores = Objects.requireNonNullElse(history.restores(), List.of());
    if (history.grants().isEmpty()) {
      return none(asked, restores) + ofRestores(restores);
    }
    TextTable table = new TextTable("APP", "SCOPE", "EPOCH", "STATE", "ENDED BY");
    StringBuilder reasons = new StringBuilder();
    for (GrantHistory.Entry grant : history.grants()) {
      Target target = grant.target();
      GrantStatus status = grant.status();
      String state =
          status == null
              ? state(State.of(grant.live(), grant.hold()), grant.ends(), grant.hold())
              : state(status.state(), grant.ends(), grant.hold())
                  + (status.grantedAgain() ? " (granted again)" : "");
      table.add(target.app(), target.scope(), grant.epoch(), state, endedBy(grant));
      reasons.append(status == null ? "" : reasons(target, status));
    }
    StringBuilder text = new StringBuilder(table.toString()).append(reasons);
    if (!history.receipts().isEmpty()) {
      text.append('\n').append(ofReceipts(new Search.Page(history.receipts(), null, null, null)));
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

  private static String reasons(Target grant, GrantStatus status) {
    List<String> lines = new ArrayList<>();
    status.reasons().forEach(reason -> lines.add(reason.text()));
    if (status.caveat() != null) {
      lines.add("but " + status.caveat());
    }
    status.endings().forEach(ending -> lines.add("ended by " + ending.text()));
    return lines.isEmpty()
        ? ""
        : lines.stream()
            .map(line -> "  " + Printable.of(line) + "\n")
            .collect(
                joining("", "\n" + Printable.of(grant.app() + ", " + grant.scope()) + ":\n", ""));
  }

  /** What no answer from a restored or recovered cluster can know. */
  static String ofRestores(List<HistoryGap> restores) {
    return restores.stream().map(gap -> "\n" + gap.describe() + "\n").collect(joining());
  }

  static String ofReceipts(Search.Page page) {
    Map<Long, String> since = new HashMap<>();
    for (Hold.Closed closed : Objects.requireNonNullElse(page.closed(), List.<Hold.Closed>of())) {
      since.put(closed.hold(), (closed.revoked() ? ", revoked by " : ", lifted by ") + closed.by());
    }
    TextTable table =
        new TextTable("ID", "ACCEPTED", "PATIENT", "APP", "SCOPE", "BY", "ENDED IN ALL", "STATE");
    for (Receipt receipt : page.receipts()) {
      Target target = receipt.target();
      table.add(
          receipt.id(),
          receipt.accepted().latest(),
          orAll(target.patient()),
          orAll(target.app()),
          orAll(target.scope()),
          receipt.requester(),
          ended(receipt),
          (receipt.isComplete() ? "complete" : "pending") + since.getOrDefault(receipt.id(), ""));
    }
    return page.perhapsUnaffectedBy() == null
        ? table.toString()
        : table
            + "\nThe log cannot tell whether this patient had a live grant under these: %s.\n"
                .formatted(Joiner.on(", ").join(page.perhapsUnaffectedBy()));
  }

  private static String ended(Receipt receipt) {
    return switch (receipt.action()) {
      case HOLD -> "none: a hold";
      case LIFT -> "none: a lift";
      case REVOKE, REVOKE_AND_BAR -> Objects.toString(receipt.ended(), receipt.known() ? "?" : "0");
    };
  }

  private static String state(State now, @Nullable Instant ends, @Nullable HeldBy hold) {
    String state =
        switch (now) {
          case LIVE -> ends == null ? "live" : "live until " + ends;
          case HELD -> ends == null ? "on hold" : "on hold, ends " + ends;
          case TO_BE_REVOKED -> "to be revoked";
          case REVOKED -> "revoked";
        };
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
