package io.fenceline.keycloak;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.GrantState;
import io.fenceline.client.Revocation;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.keycloak.models.ClientModel;
import org.keycloak.models.ClientScopeModel;
import org.keycloak.models.UserModel;

/**
 * The ticket for one scope of a consent. Once withdrawn, it is a revoke still to be sent to
 * Fenceline, and its id is that revoke's idempotency key.
 */
@Entity
@Table(name = "FENCELINE_GRANT")
public class GrantEntity {
  /** Comes before the ticket of a withdrawn row whose revoke must end no other. */
  static final String ONLY = "=";

  /** In place of a ticket, comes before the time at which an unused consent was stored. */
  private static final String UNUSED_SINCE = "@";

  /** In place of that time, comes before the ticket that was live then. */
  private static final String UNUSED_BESIDE = UNUSED_SINCE + ONLY;

  /**
   * Begins the id of a withdrawn row that is a {@link LostConsent}'s, as it begins no UUID. A node
   * of an earlier release revokes for such a row.
   */
  static final String LOST = "h";

  /** Takes its place in the id of the row that revokes such a grant after all. */
  static final String ONCE_LOST = "w";

  /** The same for a user's No, if the grant may have been given again to a namesake. */
  static final String CONTESTED = "x";

  /** In place of a ticket, comes before the time of a user's own withdrawal. */
  private static final String DECIDED = "!";

  @Id
  @Column(name = "ID")
  String id = UUID.randomUUID().toString();

  @Column(name = "REALM_ID")
  String realmId = "";

  @Column(name = "USER_ID")
  String userId = "";

  @Column(name = "CLIENT_ID")
  String clientId = "";

  /** Null once withdrawn, if the app's sessions need not be ended: see {@link Sessions}. */
  @Column(name = "SCOPE_ID")
  @Nullable String scopeId;

  @Column(name = "PATIENT")
  String patient = "";

  @Column(name = "APP")
  String app = "";

  /** Null for the withdrawal of a whole consent. */
  @Column(name = "SCOPE_NAME")
  @Nullable String scope;

  /** Null, though the row is not withdrawn, once it is {@linkplain #outdate outdated}. */
  @Column(name = "TICKET")
  @Nullable String ticket;

  @Column(name = "WITHDRAWN")
  boolean withdrawn;

  protected GrantEntity() {}

  GrantEntity(String userId, String patient, ClientModel client, @Nullable ClientScopeModel scope) {
    realmId = client.getRealm().getId();
    this.userId = userId;
    clientId = client.getId();
    this.patient = patient;
    app = client.getClientId();
    if (scope != null) {
      scopeId = scope.getId();
      this.scope = scope.getName();
    }
  }

  /** For a consent that no token has used, whose row is about to be withdrawn or outdated. */
  GrantEntity unusedSince(@Nullable Long storedMillis) {
    ticket = UNUSED_SINCE + Objects.requireNonNullElse(storedMillis, 0L);
    return this;
  }

  /** The same, if its import noted what was live. */
  GrantEntity unusedBeside(String liveThen) {
    ticket = UNUSED_BESIDE + liveThen;
    return this;
  }

  /**
   * False once the user stands for another patient, or the client or the scope has been renamed.
   */
  boolean isOf(UserModel user, ClientModel client, ClientScopeModel scope) {
    return TicketMapper.standsFor(user, scope, patient)
        && app.equals(client.getClientId())
        && scope.getName().equals(this.scope);
  }

  /**
   * For a grant that ends while its scope stays in the consent. This row stays too, without its
   * ticket, so that the user is asked again and the consent is not taken for an imported one.
   *
   * @return the revoke, to be stored
   */
  GrantEntity outdate() {
    GrantEntity revoke = new GrantEntity();
    revoke.ticket = ticket;
    ticket = null;
    revoke.realmId = realmId;
    revoke.userId = userId;
    revoke.clientId = clientId;
    revoke.scopeId = scopeId;
    revoke.patient = patient;
    revoke.app = app;
    revoke.scope = scope;
    revoke.withdrawn = true;
    return revoke.spareNewer();
  }

  /**
   * For a revoke that is not the user's own No. The row's grant may have ended long ago, and
   * another may have its name by now.
   */
  GrantEntity spareNewer() {
    ticket = ticket == null || ticket.startsWith(UNUSED_SINCE) ? ticket : ONLY + ticket;
    return this;
  }

  /** Sends a withdrawn row's revoke: see {@link Outbox#settled}. */
  Revocation<Receipt> revoke(FencelineClient fenceline) {
    if (id.startsWith(ONCE_LOST) || id.startsWith(CONTESTED)) {
      return new LostConsent(fenceline, this).unlessLifted(() -> end(fenceline));
    }
    return isLost() ? new LostConsent(fenceline, this).holdInstead() : end(fenceline);
  }

  /** For a row that is not stored yet. */
  GrantEntity lost() {
    id = LOST + id.substring(1);
    return this;
  }

  boolean isLost() {
    return id.startsWith(LOST);
  }

  /** Whether that grant is live, and may be the one that this withdrawn row's consent stood for. */
  boolean mayHave(GrantState state) {
    if (ticket == null || state.ticket() == null) {
      return false;
    }
    return ticket.endsWith(ONLY + state.ticket())
        || (ticket.startsWith(UNUSED_SINCE)
            && (state.epoch() == 0 || !ticket.startsWith(UNUSED_BESIDE)));
  }

  /** For a user's own No, which ends whatever was granted by now. */
  GrantEntity decidedNow() {
    ticket = DECIDED + System.currentTimeMillis();
    return this;
  }

  private Revocation<Receipt> end(FencelineClient fenceline) {
    if (ticket != null && ticket.startsWith(DECIDED)) {
      Instant decided = Instant.ofEpochMilli(Long.parseLong(ticket.substring(DECIDED.length())));
      return new LateWithdrawal(fenceline, target(), decided, id).revoke();
    }
    if (ticket != null && ticket.startsWith(UNUSED_BESIDE)) {
      String liveThen = ticket.substring(UNUSED_BESIDE.length());
      return new UnusedConsent(fenceline, target()).revokeBeside(liveThen, id);
    }
    if (ticket != null && ticket.startsWith(UNUSED_SINCE)) {
      Instant stored =
          Instant.ofEpochMilli(Long.parseLong(ticket.substring(UNUSED_SINCE.length())));
      return new UnusedConsent(fenceline, target()).revokeSince(stored, id);
    }
    return ticket != null && ticket.startsWith(ONLY)
        ? fenceline.revokeOnly(target(), ticket.substring(ONLY.length()), id, null)
        : fenceline.revoke(target(), id);
  }

  boolean isOutdated() {
    return ticket == null;
  }

  Target target() {
    return scope == null ? Targets.patientAndApp(patient, app) : Targets.grant(patient, app, scope);
  }
}
