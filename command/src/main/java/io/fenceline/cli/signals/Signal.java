package io.fenceline.cli.signals;

import static java.util.Objects.requireNonNull;

import io.fenceline.client.Change;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What one Security Event Token says. It has no case and no count, which are not for outsiders.
 *
 * @param txn names the change, and is the same after a restart and for every receiver
 * @param group events that follow one another in the same group may arrive in any order. Null if it
 *     must go alone.
 */
record Signal(
    String txn,
    String type,
    Map<String, Object> subject,
    Map<String, Object> details,
    @Nullable String group) {
  static final String REVOKED =
      "https://schemas.openid.net/secevent/caep/event-type/session-revoked";
  static final String VERIFICATION =
      "https://schemas.openid.net/secevent/ssf/event-type/verification";
  private static final String OURS = "urn:fenceline:event:";
  private static final String GAP = OURS + "gap";

  static List<String> typesFor(Receiver receiver) {
    return receiver.onlyRevokes()
        ? List.of(REVOKED)
        : List.of(
            REVOKED, OURS + "hold", OURS + "lift", GAP, OURS + "confirm", OURS + "unattributed");
  }

  /** The signal for an event of that app's stream, on a page with that cursor. */
  static Signal of(Change change, String app, String cursor) {
    String cluster = cursor.substring(0, cursor.indexOf('-'));
    if (change.app() != null ? !change.app().equals(app) : change.patient() != null) {
      throw new IllegalStateException("the log sent an event that is not this app's alone");
    }
    String kind = change.kind().name().toLowerCase(Locale.ROOT);
    Map<String, Object> details = new LinkedHashMap<>();
    if (change.at() != null) {
      details.put("event_timestamp", change.at().getEpochSecond());
    }
    if (change.closes() != null) {
      details.put("closes", change.closes());
    }
    if (change.kind() == Change.Kind.GAP) {
      details.put("cause", change.recovery() == null ? "restore" : "recovery");
      // A gap has a page of its own, whose cursor is at the last position that was kept.
      details.put("closes_after", Long.valueOf(cursor.substring(cluster.length() + 1)));
      return new Signal(cluster + "-gap", GAP, subject(app, null, null), details, null);
    }
    details.put("kind", kind);
    details.put("receipt", requireNonNull(change.receipt()));
    if (change.epoch() != null) {
      details.put("epoch", change.epoch());
    }
    if (change.bar()) {
      details.put("bar", true);
    }
    boolean revokes = change.kind() == Change.Kind.REVOKE || change.kind() == Change.Kind.END;
    return new Signal(
        cluster + "-" + change.receipt(),
        revokes ? REVOKED : OURS + kind,
        subject(app, change.patient(), change.scope()),
        details,
        groupOf(change));
  }

  /** No event of a group closes another of it. */
  private static @Nullable String groupOf(Change change) {
    return switch (change.kind()) {
      case REVOKE, END -> change.bar() ? null : "revokes";
      case HOLD -> "holds";
      case LIFT -> "lifts";
      case GAP, CONFIRM, UNATTRIBUTED -> null;
    };
  }

  /** The log knows nothing of the history that this cursor is from. */
  static Signal unknownHistory(String app, String cursor) {
    return new Signal(
        cursor + "-lost", GAP, subject(app, null, null), Map.of("cause", "unknown"), null);
  }

  static Signal verification(String stream, @Nullable String state) {
    return new Signal(
        UUID.randomUUID().toString(),
        VERIFICATION,
        opaque(stream),
        state == null ? Map.of() : Map.of("state", state),
        null);
  }

  boolean isGap() {
    return type.equals(GAP);
  }

  /** A receiver that knows only CAEP ends the sessions of a user, and takes nothing else. */
  boolean reachesAStockReceiver() {
    return type.equals(REVOKED) && subject.containsKey("user");
  }

  /** For the operator. It names nobody. */
  String line() {
    return txn + " " + details.getOrDefault("kind", "gap");
  }

  private static Map<String, Object> subject(
      String app, @Nullable String patient, @Nullable String scope) {
    Map<String, Object> subject = new LinkedHashMap<>(Map.of("format", "complex"));
    subject.put("application", opaque(app));
    if (patient != null) {
      subject.put("user", opaque(patient));
    }
    if (scope != null) {
      subject.put("scope", opaque(scope));
    }
    return subject;
  }

  private static Map<String, Object> opaque(String id) {
    return Map.of("format", "opaque", "id", id);
  }
}
