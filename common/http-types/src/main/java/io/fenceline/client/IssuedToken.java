package io.fenceline.client;

/**
 * A token that a node has made.
 *
 * @param token the secret
 * @param ends an RFC 3339 time
 */
public record IssuedToken(String id, String token, String ends) {
  /** Leaves the secret out. */
  @Override
  public String toString() {
    return "token " + id;
  }
}
