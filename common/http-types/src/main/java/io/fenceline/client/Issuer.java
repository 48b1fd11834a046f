package io.fenceline.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An OpenID Connect issuer whose tokens a cluster takes in exchange for its own.
 *
 * @param url as its tokens give it in {@code iss}
 * @param audience what they must have in {@code aud}. People sign in through the client of that id.
 * @param keys the address of its key set, if that is not to be found by discovery
 * @param authority PEM certificates to trust for its addresses, in place of the JDK's
 * @param nameClaim the claim that names a person in receipts; by default {@code sub}
 * @param scopes what a person's sign-in asks for; by default {@code openid profile email}
 * @param sessionSeconds how long a person stays signed in; by default eight hours, and up to a day
 * @param rules of which the first that matches a token decides
 */
public record Issuer(
    String url,
    String audience,
    @Nullable String keys,
    @Nullable String authority,
    @Nullable String nameClaim,
    @Nullable String scopes,
    @Nullable Integer sessionSeconds,
    List<Rule> rules) {

  /**
   * It gives either roles, or the right to enrol hosts in a pool.
   *
   * @param claim a claim's name, or a JSON pointer such as {@code /realm_access/roles}
   * @param value what that claim must be, or hold if it is a list
   * @param apps those that the roles are confined to, or null for all
   */
  public record Rule(
      String claim,
      String value,
      @Nullable List<String> roles,
      @Nullable List<String> apps,
      @Nullable String pool) {}

  public Issuer(String url, String audience, List<Rule> rules) {
    this(url, audience, null, null, null, null, null, rules);
  }
}
