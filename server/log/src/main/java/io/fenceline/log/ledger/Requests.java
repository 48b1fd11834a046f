package io.fenceline.log.ledger;

import com.google.common.collect.Lists;
import io.fenceline.base.Texts;
import io.fenceline.protocol.pb.ConfirmItem;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.GrantRequest;
import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Target;
import java.util.List;

/** What requests of every kind have in common. */
public final class Requests {
  private Requests() {}

  public static Rejection rejection(Rejection.Kind kind, String reason) {
    return Rejection.newBuilder().setKind(kind).setReason(reason).build();
  }

  /** A refusal for want of something that no retry will find soon. */
  public static Rejection usedUp(String reason) {
    return rejection(Rejection.Kind.KIND_OVERLOADED, reason).toBuilder().setLasting(true).build();
  }

  public static boolean revokes(Request request) {
    return request.hasRevoke() || request.hasGroup();
  }

  /** Whether it takes positions, and so is fed to hosts and sealed. */
  public static boolean isFed(Request request) {
    return revokes(request)
        || request.hasHold()
        || request.hasLift()
        || request.hasConfirm()
        || request.hasOpenRecovery();
  }

  /** Whether a node that knows nothing of holds would misread it. */
  public static boolean concernsHolds(Request request) {
    return request.hasHold()
        || request.hasLift()
        || request.hasListHolds()
        || request.hasFleetUpgraded()
        || request.hasOpenRecovery()
        || request.hasConfirm()
        || request.hasListRecovered()
        || request.hasForgetGap()
        || request.getRevoke().hasBar();
  }

  /** Whether a node of a release before 0.6.0 would pass over all or part of it. */
  public static boolean needsVersion8(Request request) {
    return request.hasStore()
        || request.hasErasures()
        || request.getListHolds().getClosedOfCount() > 0;
  }

  /** Whether it changes nothing, and so needs no log entry. */
  public static boolean isRead(Request request) {
    return request.hasLookup()
        || request.hasPreview()
        || request.hasList()
        || request.hasListHolds()
        || request.hasReadConsents()
        || request.hasListRecovered()
        || request.getConfirm().getPreview()
        || (request.hasErasures() && !request.getErasures().getProve())
        || request.hasSync();
  }

  /** A lookup that is refused if this request to grant would be refused whole. */
  public static Request.Builder trialOf(List<GrantItem> items) {
    Request.Builder request = Request.newBuilder();
    LookupRequest.Builder lookup = request.getLookupBuilder();
    for (GrantItem item : items) {
      lookup
          .addTargets(item.getTarget())
          .getTrialBuilder()
          .addItems(item.toBuilder().clearTarget());
    }
    return request;
  }

  /** The request to grant that such a lookup tries. */
  public static Request tried(Request trial) {
    LookupRequest lookup = trial.getLookup();
    GrantRequest.Builder grant = lookup.getTrial().toBuilder();
    for (int i = 0; i < grant.getItemsCount(); i++) {
      grant.getItemsBuilder(i).setTarget(lookup.getTargets(i));
    }
    return trial.toBuilder().setGrant(grant).build();
  }

  public static List<Target> targets(Request request) {
    return switch (request.getKindCase()) {
      case GRANT -> Lists.transform(request.getGrant().getItemsList(), GrantItem::getTarget);
      case REVOKE -> request.getRevoke().getTargetsList();
      case GROUP -> Lists.transform(request.getGroup().getRevokesList(), one -> one.getTargets(0));
      case LOOKUP -> request.getLookup().getTargetsList();
      case PREVIEW -> request.getPreview().getTargetsList();
      case LIST -> List.of(request.getList());
      case HOLD -> request.getHold().getTargetsList();
      case CONFIRM -> Lists.transform(request.getConfirm().getItemsList(), ConfirmItem::getTarget);
      case SETTING,
          SYNC,
          DECLARE,
          MANIFEST,
          READ_CONSENTS,
          WRITE_CONSENTS,
          LIFT,
          LIST_HOLDS,
          FLEET_UPGRADED,
          OPEN_RECOVERY,
          FORGET_GAP,
          LIST_RECOVERED,
          STORE,
          ERASURES,
          KIND_NOT_SET ->
          List.of();
    };
  }

  /**
   * The request with each name in its one canonical form. That is decided before it enters the log,
   * so that applying it does not depend on a node's Unicode tables.
   */
  public static Request canonical(Request request) {
    List<Target> given = targets(request);
    List<Target> targets = given.stream().map(Requests::canonical).toList();
    if (targets.equals(given)) {
      return request;
    }
    Request.Builder changed = request.toBuilder();
    switch (request.getKindCase()) {
      case GRANT -> {
        for (int i = 0; i < targets.size(); i++) {
          changed.getGrantBuilder().getItemsBuilder(i).setTarget(targets.get(i));
        }
      }
      case CONFIRM -> {
        for (int i = 0; i < targets.size(); i++) {
          changed.getConfirmBuilder().getItemsBuilder(i).setTarget(targets.get(i));
        }
      }
      case REVOKE -> respell(changed.getRevokeBuilder(), targets);
      case GROUP -> {
        for (int i = 0; i < targets.size(); i++) {
          respell(changed.getGroupBuilder().getRevokesBuilder(i), targets.subList(i, i + 1));
        }
      }
      case LOOKUP -> changed.getLookupBuilder().clearTargets().addAllTargets(targets);
      case PREVIEW -> changed.getPreviewBuilder().clearTargets().addAllTargets(targets);
      case LIST -> changed.setList(targets.getFirst());
      case HOLD -> changed.getHoldBuilder().clearTargets().addAllTargets(targets);
      default -> throw new IllegalStateException("this kind of request has no targets");
    }
    return changed.build();
  }

  private static void respell(RevokeRequest.Builder revoke, List<Target> targets) {
    revoke.setFingerprintAsSpelled(IdempotencyKeys.fingerprint(revoke.getTargetsList()));
    revoke.clearTargets().addAllTargets(targets);
  }

  private static Target canonical(Target target) {
    String patient = Texts.canonical(target.getPatient());
    String app = Texts.canonical(target.getApp());
    String scope = Texts.canonicalScope(target.getScope());
    boolean same =
        patient.equals(target.getPatient())
            && app.equals(target.getApp())
            && scope.equals(target.getScope());
    return same
        ? target
        : Target.newBuilder().setPatient(patient).setApp(app).setScope(scope).build();
  }
}
