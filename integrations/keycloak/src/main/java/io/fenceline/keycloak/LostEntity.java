package io.fenceline.keycloak;

import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import org.jspecify.annotations.Nullable;

/**
 * The grant of a {@link LostConsent}, as its withdrawn {@link GrantEntity} had it. It stays until
 * the grant is consented to again, or until something happens that would have revoked it.
 */
@Entity
@Table(name = "FENCELINE_LOST")
public class LostEntity {
  @Id
  @Column(name = "ID")
  String id = "";

  @Column(name = "REALM_ID")
  String realmId = "";

  @Column(name = "USER_ID")
  String userId = "";

  @Column(name = "CLIENT_ID")
  String clientId = "";

  @Column(name = "SCOPE_ID")
  @Nullable String scopeId;

  @Column(name = "PATIENT")
  String patient = "";

  @Column(name = "APP")
  String app = "";

  @Column(name = "SCOPE_NAME")
  @Nullable String scope;

  @Column(name = "TICKET")
  @Nullable String ticket;

  /** Whether the log is known to have taken its hold, or to need none. */
  @Column(name = "HELD")
  boolean held;

  protected LostEntity() {}

  /** As a withdrawn row with this id, which ends no session. */
  GrantEntity asRow(String rowId) {
    GrantEntity row = new GrantEntity();
    row.id = rowId;
    row.realmId = realmId;
    row.userId = userId;
    row.clientId = clientId;
    row.patient = patient;
    row.app = app;
    row.scope = scope;
    row.ticket = ticket;
    row.withdrawn = true;
    return row;
  }
}
