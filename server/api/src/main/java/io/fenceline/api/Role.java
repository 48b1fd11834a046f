package io.fenceline.api;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;

/** What a token allows. No role includes another. */
public enum Role {
  /** Grant, and look up a grant's epoch and ticket. */
  GRANT,
  /** Look up epochs and tickets, and list a patient's grants. */
  LOOKUP,
  /** Revoke, hold and lift, and read the receipts that name this requester. */
  REVOKE,
  /** Read and search every receipt, the registry and the checkpoints. */
  AUDIT,
  /** Withdraw tokens and credentials, change the membership and compact. */
  ADMIN,
  /** Read the metrics and the status, which name no patient. */
  MONITOR,
  /** Enrol the one host that the token names, once. Only a node makes such a token. */
  JOIN;

  /** Those that an administrator gives out. */
  public static final ImmutableSet<Role> ORDINARY =
      Sets.immutableEnumSet(EnumSet.complementOf(EnumSet.of(JOIN)));

  /**
   * Reads a role's name.
   *
   * @throws IllegalArgumentException if there is no such role
   */
  public static Role parse(String name) {
    return Arrays.stream(values())
        .filter(role -> role.toString().equals(name))
        .findAny()
        .orElseThrow(() ->
            new IllegalArgumentException("unknown role '" + name + "'; the roles are " + ORDINARY));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
