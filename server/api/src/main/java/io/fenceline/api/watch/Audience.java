package io.fenceline.api.watch;

import static com.google.common.base.Strings.emptyToNull;

import io.fenceline.api.Apps;
import io.fenceline.client.Change;
import io.fenceline.client.Change.Kind;
import io.fenceline.history.Changes.Entry;
import io.fenceline.log.ledger.EndDates;
import io.fenceline.receipt.HoldStep;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Target;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one reader is told of a position.
 *
 * @param apps those that it follows
 * @param confined whether its token keeps it from the cases of receipts that cover all apps, and
 *     from patients who granted its apps nothing
 */
public record Audience(Apps apps, boolean confined) {
  /** Whether every reader gets it, whichever apps it follows. */
  static boolean concernsAll(Entry entry) {
    Target target = entry.revoke().target();
    return target.app().isEmpty() && (target.patient().isEmpty() || entry.lacksApps());
  }

  /** Takes an entry that concerns at least one of its apps. */
  List<Change> changes(Entry entry) {
    Revoke revoke = entry.revoke();
    Target target = revoke.target();
    if (!apps.isConfined() || !target.app().isEmpty()) {
      Change change = change(revoke, target.app(), true);
      return confined ? change.forParty().stream().toList() : List.of(change);
    }
    if (target.patient().isEmpty()) {
      return List.of(change(revoke, "", false));
    }
    if (entry.lacksApps()) {
      return List.of(
          Change.nameless(Kind.UNATTRIBUTED, revoke.id(), revoke.accepted().latest(), null));
    }
    return entry.apps().stream()
        .filter(apps::include)
        .map(app -> change(revoke, app, false))
        .toList();
  }

  private Change change(Revoke revoke, String app, boolean whole) {
    Target target = revoke.target();
    HoldStep hold = revoke.hold();
    boolean revokes = revoke.action().revokes();
    return new Change(
        kindOf(revoke),
        revoke.id(),
        emptyToNull(target.patient()),
        emptyToNull(app),
        emptyToNull(target.scope()),
        revokes && !target.scope().isEmpty() ? Integer.valueOf(revoke.epoch()) : null,
        whole ? grantsOf(revoke) : null,
        !app.equals(target.app()),
        hold == null || hold.closes() == 0 ? null : Long.valueOf(hold.closes()),
        revoke.action() == HoldStep.Action.REVOKE_AND_BAR,
        whole || !confined ? revoke.caseReference() : null,
        revoke.accepted().latest(),
        null,
        whole && !revoke.known() && !target.patient().isEmpty());
  }

  private static @Nullable Integer grantsOf(Revoke revoke) {
    HoldStep hold = revoke.hold();
    return hold == null || hold.action().revokes()
        ? revoke.ended()
        : Integer.valueOf(hold.covered());
  }

  private static Kind kindOf(Revoke revoke) {
    boolean ofRecovery = revoke.target().patient().isEmpty() && revoke.target().app().isEmpty();
    return switch (revoke.action()) {
      case HOLD -> Kind.HOLD;
      case LIFT -> ofRecovery ? Kind.CONFIRM : Kind.LIFT;
      case REVOKE, REVOKE_AND_BAR ->
          revoke.requester().equals(EndDates.REQUESTER) ? Kind.END : Kind.REVOKE;
    };
  }
}
