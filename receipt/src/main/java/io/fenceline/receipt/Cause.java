package io.fenceline.receipt;

import com.fasterxml.jackson.annotation.JsonProperty;

/** Why a component that has not acknowledged a revoke is stopped all the same. */
public enum Cause {
  /** Silent, with nothing open on the grant, and its table already holds the new epoch. */
  @JsonProperty("barred")
  BARRED(1),
  /** The kernel says that its process has ended. */
  @JsonProperty("exited")
  EXITED(2),
  /** It closed its guard. */
  @JsonProperty("released")
  RELEASED(3),
  /** Every lease that lacked the revoke has run out. */
  @JsonProperty("lease_expired")
  LEASE_EXPIRED(4),
  /** Not asked: its host's table holds the new epoch, and it has nothing left open on the grant. */
  @JsonProperty("blocked_at_host")
  BLOCKED_AT_HOST(5);

  private final int code;

  Cause(int code) {
    this.code = code;
  }

  /** The number that stands for this cause in leaves and on the wire. */
  public int code() {
    return code;
  }

  public static Cause ofCode(int code) {
    return switch (code) {
      case 1 -> BARRED;
      case 2 -> EXITED;
      case 3 -> RELEASED;
      case 4 -> LEASE_EXPIRED;
      case 5 -> BLOCKED_AT_HOST;
      default -> throw new IllegalArgumentException("no cause has the code " + code);
    };
  }
}
