package io.fenceline.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/**
 * The ids of tokens and certificates end in 64 check bits. They are issued without the log, and yet
 * any node can then tell one of its cluster's from one that is mistyped or another cluster's. The
 * digits authenticate nothing. The shorter ids of releases up to 0.4.0 have too few to prove
 * anything, so none of those passes.
 *
 * @param issuer text that only this issuer has, and that every node knows
 */
public record CheckedIds(String issuer) {
  private static final int CHECK_DIGITS = 16;

  /** The random hex digits, with the last of them replaced by the check digits. */
  public String from(String random) {
    String body = random.substring(0, random.length() - CHECK_DIGITS);
    return body
        + Hashing.sha256().hashString(issuer + body, UTF_8).toString().substring(0, CHECK_DIGITS);
  }

  public boolean includes(String id) {
    return id.length() >= 2 * CHECK_DIGITS && from(id).equals(id);
  }
}
