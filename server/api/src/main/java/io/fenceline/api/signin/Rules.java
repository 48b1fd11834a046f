package io.fenceline.api.signin;

import static com.google.common.base.Preconditions.checkArgument;
import static io.fenceline.client.Problem.Kind.FORBIDDEN;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import io.fenceline.api.Apps;
import io.fenceline.api.Role;
import io.fenceline.api.Tokens;
import io.fenceline.client.Issuer;
import io.fenceline.client.Issuer.Rule;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** What an issuer's rules give to the holder of some claims. */
final class Rules {
  private static final Duration USUAL_SESSION = Duration.ofHours(8);
  private static final Duration LONGEST_SESSION = Duration.ofDays(1);

  private Rules() {}

  /** Throws an {@link IllegalArgumentException} that names the first fault. */
  static void check(Issuer issuer) {
    checkArgument(!Strings.isNullOrEmpty(issuer.url()), "'url' is missing");
    checkArgument(!Strings.isNullOrEmpty(issuer.audience()), "'audience' is missing");
    checkArgument(
        session(issuer).isPositive() && session(issuer).compareTo(LONGEST_SESSION) <= 0,
        "'session_seconds' must be from 1 to %s",
        LONGEST_SESSION.toSeconds());
    checkArgument(
        Objects.nonNull(issuer.rules()) && !issuer.rules().isEmpty(), "'rules' must have a rule");
    for (int i = 0; i < issuer.rules().size(); i++) {
      try {
        check(issuer.rules().get(i));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("rule " + (i + 1) + ": " + e.getMessage(), e);
      }
    }
  }

  private static void check(Rule rule) {
    checkArgument(
        !Strings.isNullOrEmpty(rule.claim()) && !Strings.isNullOrEmpty(rule.value()),
        "it needs a 'claim' and a 'value'");
    if (rule.pool() != null) {
      checkArgument(
          rule.roles() == null && rule.apps() == null, "one with a 'pool' has no roles or apps");
      Tokens.checkPool(rule.pool());
      return;
    }
    checkArgument(!roles(rule).isEmpty(), "it needs 'roles' or a 'pool'");
    checkArgument(Role.ORDINARY.containsAll(roles(rule)), "the roles are %s", Role.ORDINARY);
    var _ = apps(rule);
  }

  static Duration session(Issuer issuer) {
    Integer seconds = issuer.sessionSeconds();
    return seconds == null ? USUAL_SESSION : Duration.ofSeconds(seconds);
  }

  static Set<Role> roles(Rule rule) {
    return requireNonNullElse(rule.roles(), List.<String>of()).stream()
        .map(Role::parse)
        .collect(toSet());
  }

  static Apps apps(Rule rule) {
    return rule.apps() == null ? Apps.ALL : Apps.only(rule.apps());
  }

  /** Rules are not added up, since one's roles would then reach another's apps. */
  static Rule firstMatch(Issuer issuer, JsonNode claims) {
    return issuer.rules().stream()
        .filter(rule -> holds(claim(claims, rule.claim()), rule.value()))
        .filter(rule -> isVouchedFor(claims, rule.claim()))
        .findFirst()
        .orElseThrow(() ->
            FORBIDDEN.because(
                "no rule of the issuer matches the claims of the subject " + claims.path("sub")));
  }

  static String person(Issuer issuer, JsonNode claims) {
    String which = requireNonNullElse(issuer.nameClaim(), "sub");
    JsonNode name = claim(claims, which);
    if (!name.isTextual() || name.textValue().isEmpty() || !isVouchedFor(claims, which)) {
      throw FORBIDDEN.because(
          "the token lacks the claim '%s' that names its holder, or has not verified it"
              .formatted(which));
    }
    return name.textValue();
  }

  /** Some issuers let anyone type in any address. */
  private static boolean isVouchedFor(JsonNode claims, String which) {
    return !which.matches("/?email") || claims.path("email_verified").asBoolean(false);
  }

  private static JsonNode claim(JsonNode claims, String which) {
    return which.startsWith("/") ? claims.at(which) : claims.path(which);
  }

  private static boolean holds(JsonNode claim, String value) {
    return (claim.isArray() ? claim.valueStream() : Stream.of(claim))
        .anyMatch(each -> each.isValueNode() && !each.isNull() && value.equals(each.asText()));
  }
}
