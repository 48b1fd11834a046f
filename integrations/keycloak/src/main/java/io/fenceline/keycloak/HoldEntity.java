package io.fenceline.keycloak;

import io.fenceline.client.Grant;
import io.fenceline.client.Hold;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Target;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.EnumType;
import jakarta.persistence.Enumerated;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.util.UUID;

/**
 * A grant that is held, or is about to be. The row is committed before its hold is asked for, and
 * is deleted only after the lift, so no hold is forgotten. Every node sends the same key.
 */
@Entity
@Table(name = "FENCELINE_HOLD")
public class HoldEntity {
  enum Cause {
    /** A transaction is making the grant, and deletes this row as it commits. */
    GRANTING(Hold.UNCONFIRMED, ""),
    UNCONFIRMED(
        Hold.UNCONFIRMED, "Keycloak did not store the consent for which it made this grant"),
    USER_MISSING(Hold.IN_DOUBT, "the user who consented is missing from Keycloak's directory");

    final String caseReference;
    final String reason;

    Cause(String caseReference, String reason) {
      this.caseReference = caseReference;
      this.reason = reason;
    }
  }

  @Id
  @Column(name = "ID")
  String id = UUID.randomUUID().toString();

  @Enumerated(EnumType.STRING)
  @Column(name = "CAUSE")
  Cause cause = Cause.GRANTING;

  @Column(name = "USER_ID")
  String userId = "";

  @Column(name = "PATIENT")
  String patient = "";

  @Column(name = "APP")
  String app = "";

  @Column(name = "SCOPE_NAME")
  String scope = "";

  @Column(name = "GRANT_EPOCH")
  int grantEpoch;

  /** It is 0 until some node has heard that the hold is placed. */
  @Column(name = "HOLD_ID")
  long hold;

  protected HoldEntity() {}

  HoldEntity(Cause cause, String userId, Grant grant) {
    this.cause = cause;
    this.userId = userId;
    patient = grant.target().patient();
    app = grant.target().app();
    scope = grant.target().scope();
    grantEpoch = grant.epoch();
  }

  Target target() {
    return Targets.grant(patient, app, scope);
  }
}
