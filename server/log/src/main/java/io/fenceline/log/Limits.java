package io.fenceline.log;

import io.fenceline.base.Texts;
import io.fenceline.log.ledger.RequestCosts;
import io.fenceline.log.ledger.Requests;
import io.fenceline.log.ledger.Stores;
import io.fenceline.protocol.pb.ComponentInfo;
import io.fenceline.protocol.pb.ConsentRow;
import io.fenceline.protocol.pb.ConsentRows;
import io.fenceline.protocol.pb.Declared;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.HoldRequest;
import io.fenceline.protocol.pb.LiftRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Target;
import io.fenceline.receipt.Declaration;
import io.fenceline.receipt.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The sizes that the log accepts, and the checks that need no state. */
public final class Limits {
  public static final int BATCH_ITEMS = 10_000;
  public static final int GROUP_REVOKES = 64;
  public static final int TEXT_BYTES = Texts.MAX_BYTES;
  public static final int SETTING_BYTES = 4_096;
  public static final int SETTINGS = 100_000;
  public static final int CONSENT_ROWS = 50;
  public static final int CONSENT_ROW_BYTES = 64_000;
  public static final int GRANTS = 2_000_000_000;
  public static final int GRANTS_PER_PATIENT = 10_000;
  public static final int SCOPE_BYTES_PER_PATIENT = 2 << 20;

  /** Apps that have been granted anything. */
  public static final int APPS = 1_000_000;

  /** The epoch table's room, which apps that entries of version 1 only revoked take up too. */
  public static final int APP_NUMBERS = 1 << 20;

  /** Half of what a log entry or a message between log nodes can hold. */
  public static final int REQUEST_BYTES = 4 << 20;

  /** The grants of large rows that one request may go through: see {@link RequestCosts}. */
  public static final int REQUEST_LOAD = 500_000;

  /** The open holds that name one patient. */
  public static final int HOLDS_PER_PATIENT = 1_000;

  /** Past that limit, each live grant still has room for so many holds of connectors. */
  public static final int CONNECTORS_HOLDS_PER_GRANT = 3;

  /** And the patient has room for so many holds of her as a whole. */
  public static final int WHOLE_HOLDS_PER_PATIENT = 16;

  /** The open holds and bars of whole apps, which every node keeps in memory. */
  public static final int APP_HOLDS = 100_000;

  public static final int TABLES = 100_000;
  public static final int COMPONENTS_PER_TABLE = 10_000;

  private Limits() {}

  /**
   * Checks a request's form. Messages quote no identifier, so they are safe to log.
   *
   * @throws IllegalArgumentException naming the item and the cause
   */
  public static void check(Request request) {
    switch (request.getKindCase()) {
      case GRANT -> {
        List<GrantItem> items = request.getGrant().getItemsList();
        targets(items.stream().map(GrantItem::getTarget).toList(), false);
        // A list spells a grant in this form, and it must be possible to revoke it so.
        Request canonical = Requests.canonical(request);
        if (!canonical.equals(request)) {
          targets(Requests.targets(canonical), false);
        }
      }
      case LOOKUP -> {
        targets(request.getLookup().getTargetsList(), false);
        if (request.getLookup().hasTrial()) {
          check(Requests.tried(request));
        }
      }
      case PREVIEW -> targets(request.getPreview().getTargetsList(), true);
      case LIST -> {
        Texts.checkName("the patient", request.getList().getPatient());
        check(request.getList(), true);
      }
      case REVOKE -> {
        Texts.check("the requester", request.getRevoke().getRequester());
        check(request.getRevoke());
      }
      case GROUP -> {
        Texts.check("the requester", request.getGroup().getRequester());
        List<RevokeRequest> revokes = request.getGroup().getRevokesList();
        if (revokes.isEmpty()
            || revokes.size() > GROUP_REVOKES
            || revokes.stream()
                .anyMatch(revoke -> revoke.getTargetsCount() != 1 || revoke.hasBar())) {
          throw new IllegalArgumentException(
              "a group takes 1 to " + GROUP_REVOKES + " revokes of one target each, and no bar");
        }
        revokes.forEach(Limits::check);
      }
      case SETTING -> {
        Texts.check("the setting's key", request.getSetting().getKey());
        if (request.getSetting().getValueBytes().size() > SETTING_BYTES) {
          throw new IllegalArgumentException("the setting is over " + SETTING_BYTES + " bytes");
        }
        if (request.getSetting().getValue().indexOf('\0') >= 0) {
          throw new IllegalArgumentException("the setting holds a NUL character");
        }
      }
      case READ_CONSENTS -> check(request.getReadConsents());
      case WRITE_CONSENTS -> check(request.getWriteConsents());
      case DECLARE -> check(request.getDeclare());
      case MANIFEST -> checkCase(request.getManifest().getCaseReference());
      case HOLD -> check(request.getHold());
      case STORE -> Stores.check(request.getStore());
      case ERASURES -> checkCase(request.getErasures().getCaseReference());
      case LIFT -> check(request.getLift());
      case LIST_HOLDS -> {
        checkCount(request.getListHolds().getLimit());
        if (!request.getListHolds().getPatient().isEmpty()) {
          Texts.checkName("the patient", request.getListHolds().getPatient());
        }
      }
      case CONFIRM -> {
        Texts.check("the requester", request.getConfirm().getRequester());
        targets(Requests.targets(request), false);
      }
      case SYNC, FLEET_UPGRADED, OPEN_RECOVERY, FORGET_GAP, LIST_RECOVERED -> {}
      case KIND_NOT_SET -> throw new IllegalArgumentException("the request is empty");
    }
  }

  /** Checks what a component says about itself. */
  public static void check(ComponentInfo info) {
    Texts.check("the component's name", info.getName());
    Texts.check("the component's kind", info.getKind());
    Texts.check("the component's owner", info.getOwner());
    Texts.check("the component's enforcement", info.getEnforcement());
  }

  /** Checks one target; {@code wide} also allows a patient, an app or both without a scope. */
  public static void check(Target target, boolean wide) {
    boolean patient = !target.getPatient().isEmpty();
    boolean app = !target.getApp().isEmpty();
    boolean whole = wide && target.getScope().isEmpty();
    if (whole && !patient && !app) {
      throw new IllegalArgumentException("give a patient, an app or both");
    }
    if (patient || !whole) {
      Texts.checkName("the patient", target.getPatient());
    }
    if (app || !whole) {
      Texts.checkName("the app", target.getApp());
    }
    if (!whole) {
      Texts.checkScope("the scope", target.getScope());
    }
  }

  private static void check(RevokeRequest revoke) {
    targets(revoke.getTargetsList(), true);
    checkCase(revoke.getCaseReference());
    checkIfGiven("the idempotency key", revoke.getIdempotencyKey());
    checkIfGiven("the key's owner", revoke.getKeyOwner());
    checkIfGiven("the ticket in 'only'", revoke.getOnlyTicket());
    if (revoke.hasBar()) {
      Texts.checkName("the case", revoke.getCaseReference());
      checkIfGiven("the reason", revoke.getBar().getReason());
      if (revoke.getTargetsList().stream().anyMatch(target -> !target.getPatient().isEmpty())) {
        throw new IllegalArgumentException("only a whole app can be barred");
      }
    }
  }

  private static void check(HoldRequest hold) {
    Texts.check("the requester", hold.getRequester());
    targets(hold.getTargetsList(), true);
    if (hold.hasEpoch() && hold.getTargetsList().stream().anyMatch(t -> t.getScope().isEmpty())) {
      throw new IllegalArgumentException("a hold with an epoch must name a patient, app and scope");
    }
    Texts.checkName("the case", hold.getCaseReference());
    Texts.check("the reason", hold.getReason());
    checkIfGiven("the idempotency key", hold.getIdempotencyKey());
    checkIfGiven("the key's owner", hold.getKeyOwner());
  }

  private static void check(LiftRequest lift) {
    Texts.check("the requester", lift.getRequester());
    checkIfGiven("the reason", lift.getReason());
    checkCount(lift.getHoldsCount());
    if (lift.getHoldsList().stream().distinct().count() < lift.getHoldsCount()) {
      throw new IllegalArgumentException("name each hold once");
    }
    if (lift.getBar() && !lift.getRevoke()) {
      throw new IllegalArgumentException("an app is barred only with its revoke");
    }
  }

  private static void checkIfGiven(String what, String text) {
    if (!text.isEmpty()) {
      Texts.check(what, text);
    }
  }

  private static void checkCount(int items) {
    if (items < 1 || items > BATCH_ITEMS) {
      throw new IllegalArgumentException(
          "a request takes 1 to " + BATCH_ITEMS + " items, not " + items);
    }
  }

  private static void check(ConsentRows request) {
    List<ConsentRow> rows = request.getRowsList();
    if (rows.size() > CONSENT_ROWS
        || rows.stream().map(ConsentRow::getKey).distinct().count() < rows.size()) {
      throw new IllegalArgumentException("give at most " + CONSENT_ROWS + " keys, each once");
    }
    for (ConsentRow row : rows) {
      if (row.getKeyBytes().size() > 2 * TEXT_BYTES
          || row.getValueBytes().size() > CONSENT_ROW_BYTES) {
        throw new IllegalArgumentException(
            "a key takes at most %d bytes, and a value %d"
                .formatted(2 * TEXT_BYTES, CONSENT_ROW_BYTES));
      }
    }
  }

  private static void checkCase(String reference) {
    if (!reference.isEmpty()) {
      Texts.checkName("the case", reference);
    }
  }

  /**
   * The history stops at declarations that it cannot take, so they are tried on an empty registry.
   */
  private static void check(Declared declared) {
    List<Declaration> all = new ArrayList<>();
    for (var each : declared.getDeclarationsList()) {
      try {
        Stream.of(each.getName(), each.getKind(), each.getOwner())
            .filter(text -> !text.isEmpty())
            .forEach(text -> Texts.check("a name, a kind or an owner", text));
        all.add(new Declaration(each.getName(), each.getKind(), each.getOwner(), each.getCount()));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("item " + (all.size() + 1) + ": " + e.getMessage(), e);
      }
    }
    var _ = Roster.EMPTY.declaring(all);
  }

  private static void targets(List<Target> targets, boolean wide) {
    checkCount(targets.size());
    for (int i = 0; i < targets.size(); i++) {
      try {
        check(targets.get(i), wide);
      } catch (IllegalArgumentException e) {
        throw targets.size() == 1
            ? e
            : new IllegalArgumentException("item " + (i + 1) + ": " + e.getMessage(), e);
      }
    }
  }
}
