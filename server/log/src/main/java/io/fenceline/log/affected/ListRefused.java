package io.fenceline.log.affected;

import io.fenceline.log.ledger.Requests;
import io.fenceline.protocol.pb.Rejection;

/** Why a node gives no page of a list. */
public final class ListRefused extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Rejection.Kind kind;

  private ListRefused(Rejection.Kind kind, String reason) {
    super(reason);
    this.kind = kind;
  }

  static ListRefused invalid(String reason) {
    return new ListRefused(Rejection.Kind.KIND_INVALID, reason);
  }

  static ListRefused impossible(String reason) {
    return new ListRefused(Rejection.Kind.KIND_ENDS_ANOTHER, reason);
  }

  /** Another node may answer, or this one a moment later. */
  public static ListRefused unavailable(String reason) {
    return new ListRefused(Rejection.Kind.KIND_UNAVAILABLE, reason);
  }

  public Rejection rejection() {
    return Requests.rejection(kind, String.valueOf(getMessage()));
  }
}
