package io.fenceline.api;

import java.util.Set;

/**
 * Who holds an API token, and what they may do.
 *
 * @param id names this one token, so that it can be withdrawn. It is no secret.
 * @param name the requester in the receipts of its revokes
 * @param text the secret that its holder sends
 */
public record Token(String id, String name, Set<Role> roles, String text) {
  public Token {
    roles = Set.copyOf(roles);
  }

  /** Leaves the secret out. */
  @Override
  public String toString() {
    return "token " + id + " of " + name;
  }
}
