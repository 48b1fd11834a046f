package io.fenceline.api.signin;

import static io.fenceline.api.http.Problems.unavailable;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.UNAUTHENTICATED;

import io.fenceline.api.Token;
import io.fenceline.api.Tokens;
import io.fenceline.client.Issuer;
import io.fenceline.log.Service;
import io.fenceline.log.ledger.IssuerSetting;
import io.fenceline.oidc.IssuerTokens;
import io.fenceline.protocol.pb.SettingRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The issuers among the replicated settings, each with this node's copy of its keys.
 *
 * <p>An issuer is trusted only under the token key of that time. Whoever has stolen that key can
 * make an administrator's token, so replacing it must end all that such a token has let in.
 */
public final class TrustedIssuers implements AutoCloseable {
  record Trusted(
      IssuerSetting setting, Registration registration, Provider provider, IssuerTokens tokens) {
    String name() {
      return setting.name();
    }

    long revision() {
      return setting.revision();
    }

    Issuer issuer() {
      return registration.issuer();
    }
  }

  private final Service service;
  private final String authority;
  final String tokenKey;
  private final SortedMap<String, Trusted> open = new TreeMap<>();
  private Map<String, String> followed = Map.of();

  public TrustedIssuers(Service service, String authority, Tokens tokens) {
    tokenKey = SignInEndpoints.digest(tokens.ids().issuer()).substring(0, 12);
    this.service = service;
    this.authority = authority;
  }

  /**
   * Throws a refusal if the issuer that the token came through has since been changed or removed.
   */
  public static void refuseIfSignedOut(Service service, Token token) {
    Token.Session session = token.session();
    if (session == null) {
      return;
    }
    IssuerSetting known = read(service.settings(), session.issuer());
    if (known.hasSignedOut(session.revision())) {
      throw UNAUTHENTICATED.because(
          "the issuer of the " + token + " has been changed or removed; sign in again");
    }
    if (known.revision() < session.revision()) {
      throw unavailable(
          "this node does not know that sign-in's issuer; try another, or sign in again");
    }
  }

  private static IssuerSetting read(Map<String, String> settings, String name) {
    IssuerSetting setting = IssuerSetting.in(settings, name);
    if (setting.isOfALaterRelease()) {
      throw unavailable("an issuer was trusted by a later release; upgrade this node");
    }
    return setting;
  }

  Instant now() {
    return service.agreedTime().orElseThrow(() -> unavailable("no majority says what time it is"));
  }

  private Instant wallTime() {
    return service.wallTime().orElseThrow(() -> unavailable("no majority says what time it is"));
  }

  /** In order of their names. It reads every setting, so keep it off the event loops. */
  @SuppressWarnings("ReferenceEquality") // See Service.settings.
  synchronized List<Trusted> all() {
    Map<String, String> settings = service.settings();
    if (settings != followed) {
      for (String key : settings.keySet()) {
        if (key.startsWith(IssuerSetting.PREFIX)) {
          follow(read(settings, key.substring(IssuerSetting.PREFIX.length())));
        }
      }
      followed = settings;
    }
    return List.copyOf(open.values());
  }

  private void follow(IssuerSetting setting) {
    String name = setting.name();
    Trusted known = open.get(name);
    if (known != null && known.setting().equals(setting)) {
      return;
    }
    if (known != null) {
      open.remove(name);
      known.provider().close();
    }
    if (setting.jsonUnder(authority).isEmpty()) {
      return;
    }
    Registration registration = Registration.parse(setting.json());
    if (registration.tokenKey() == null || registration.tokenKey().equals(tokenKey)) {
      Issuer issuer = registration.issuer();
      Provider provider = new Provider(issuer.authority());
      try {
        var tokens =
            new IssuerTokens(
                registration.keys(), issuer.url(), issuer.audience(), provider, this::wallTime);
        open.put(name, new Trusted(setting, registration, provider, tokens));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Whether an issuer that is not removed gives this id to a pool, or did before a restore. */
  public boolean hasPool(String id) {
    Map<String, String> settings = service.settings();
    return settings.keySet().stream()
        .filter(key -> key.startsWith(IssuerSetting.PREFIX))
        .map(key -> read(settings, key.substring(IssuerSetting.PREFIX.length())))
        .filter(setting -> !setting.json().isEmpty())
        .anyMatch(setting ->
            Registration.parse(setting.json()).issuer().rules().stream()
                .map(Issuer.Rule::pool)
                .filter(Objects::nonNull)
                .map(pool -> Tokens.poolId(SignInEndpoints.digest(setting.name() + ":" + pool)))
                .anyMatch(id::equals));
  }

  /** It changes whenever every issuer must be trusted again. */
  String generation() {
    return authority + " " + tokenKey;
  }

  boolean isTrustedAs(String name, Registration registration) {
    return read(service.settings(), name).jsonUnder(authority).equals(registration.json());
  }

  boolean wasEverTrusted(String name) {
    return service.settings().containsKey(IssuerSetting.PREFIX + name);
  }

  /**
   * A token that two names would take is judged by only one of them. A pair that an earlier release
   * has let in can still be changed.
   */
  void refuseTwin(String name, Issuer asked) {
    List<String> twins =
        all().stream()
            .filter(each -> each.issuer().url().equals(asked.url()))
            .filter(each -> each.issuer().audience().equals(asked.audience()))
            .map(Trusted::name)
            .toList();
    if (!twins.isEmpty() && !twins.contains(name)) {
      throw INVALID.because(
          "'%s' has that url and audience already; add these rules to it, or use another audience"
              .formatted(twins.getFirst()));
    }
  }

  /**
   * For a node that has caught up. With null it removes the issuer. There is a request even if
   * nothing would change, since the log must learn the call's key before a late copy brings it.
   */
  SettingRequest.Builder change(String name, @Nullable Registration to) {
    IssuerSetting known = read(service.settings(), name);
    String json = to == null ? "" : to.json();
    if (known.jsonUnder(authority).equals(json)) {
      return known.replacing(known).setIfAbsent(true);
    }
    // A leader of release 0.6.0 lets two changes start from the same revision.
    long revision = Math.max(known.revision() + 1, now().toEpochMilli());
    return new IssuerSetting(name, revision, authority, json).replacing(known);
  }

  @Override
  public synchronized void close() {
    open.values().forEach(each -> each.provider().close());
    open.clear();
  }
}
