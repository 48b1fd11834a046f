package io.fenceline.api.signin;

import static io.fenceline.api.http.Problems.unavailable;
import static io.fenceline.client.Problem.Kind.UNAUTHENTICATED;

import com.google.common.base.Splitter;
import io.fenceline.api.Token;
import io.fenceline.client.Issuer;
import io.fenceline.log.Service;
import io.fenceline.oidc.IssuerTokens;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.SettingRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The issuers among the replicated settings, each with this node's copy of its keys. A setting is
 * {@code FORMAT REVISION AUTHORITY JSON}, and has no JSON once its issuer is removed. A token is
 * good only under its own revision.
 *
 * <p>An issuer is trusted only under the cluster's authority of that time. A restore or a recovery
 * replaces that, since the issuer may have been removed in its gap.
 */
public final class TrustedIssuers implements AutoCloseable {
  private static final String PREFIX = "issuer.";
  private static final String FORMAT = "1";

  record Trusted(
      String name,
      long revision,
      Registration registration,
      Provider provider,
      IssuerTokens tokens) {
    Issuer issuer() {
      return registration.issuer();
    }
  }

  private record Setting(long revision, String authority, String json) {
    static Setting of(@Nullable String value) {
      if (value == null) {
        return new Setting(0, "", "");
      }
      List<String> parts = Splitter.on(' ').limit(4).splitToList(value);
      if (!parts.getFirst().equals(FORMAT)) {
        throw unavailable("an issuer was trusted by a later release; upgrade this node");
      }
      return new Setting(Long.parseLong(parts.get(1)), parts.get(2), parts.get(3));
    }

    String jsonUnder(String present) {
      return authority.equals(present) ? json : "";
    }
  }

  private final Service service;
  private final String authority;
  private final SortedMap<String, Trusted> open = new TreeMap<>();
  private Map<String, String> followed = Map.of();

  public TrustedIssuers(Service service, String authority) {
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
    long known = Setting.of(service.settings().get(PREFIX + session.issuer())).revision();
    if (known > session.revision()) {
      throw UNAUTHENTICATED.because(
          "the issuer of the " + token + " has been changed or removed; sign in again");
    }
    if (known < session.revision()) {
      throw unavailable(
          "this node does not know that sign-in's issuer; try another, or sign in again");
    }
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
      settings.forEach((key, value) -> {
        if (key.startsWith(PREFIX)) {
          follow(key.substring(PREFIX.length()), Setting.of(value));
        }
      });
      followed = settings;
    }
    return List.copyOf(open.values());
  }

  private void follow(String name, Setting setting) {
    Trusted known = open.get(name);
    if (known != null && known.revision() == setting.revision()) {
      return;
    }
    if (known != null) {
      open.remove(name);
      close(known);
    }
    if (!setting.jsonUnder(authority).isEmpty()) {
      Registration registration = Registration.parse(setting.json());
      Issuer issuer = registration.issuer();
      Provider provider = new Provider(issuer.authority());
      try {
        var tokens =
            new IssuerTokens(
                registration.keys(), issuer.url(), issuer.audience(), provider, this::wallTime);
        open.put(name, new Trusted(name, setting.revision(), registration, provider, tokens));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  boolean wasEverTrusted(String name) {
    return service.settings().containsKey(PREFIX + name);
  }

  /**
   * For a node that has caught up. With null it removes the issuer, and it is null if nothing would
   * change.
   */
  Request.@Nullable Builder change(String name, @Nullable Registration to) {
    Setting known = Setting.of(service.settings().get(PREFIX + name));
    String json = to == null ? "" : to.json();
    if (known.jsonUnder(authority).equals(json)) {
      return null;
    }
    // Two administrators may both start from the same one.
    long revision = Math.max(known.revision() + 1, now().toEpochMilli());
    return Request.newBuilder()
        .setSetting(
            SettingRequest.newBuilder()
                .setKey(PREFIX + name)
                .setValue(FORMAT + " " + revision + " " + authority + " " + json));
  }

  @Override
  public synchronized void close() {
    open.values().forEach(TrustedIssuers::close);
    open.clear();
  }

  private static void close(Trusted trusted) {
    trusted.provider().close();
    try {
      trusted.tokens().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
