package io.fenceline.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster gives for an issuer's token.
 *
 * @param token null while the person has yet to approve
 * @param name the requester in its receipts, or the pattern of a pool's names
 * @param slower whether the issuer wants five seconds more between further requests
 */
public record SignIn(
    @Nullable IssuedToken token, @Nullable String name, List<String> roles, boolean slower) {

  /**
   * A sign-in that a person approves in a browser, on any device (RFC 8628).
   *
   * @param url the page to open, where the person checks or enters {@code userCode}
   * @param deviceCode a secret, with which the sign-in is collected
   */
  public record Device(
      String issuer, String url, String userCode, String deviceCode, int intervalSeconds) {
    @Override
    public String toString() {
      return "sign-in at " + issuer;
    }
  }
}
