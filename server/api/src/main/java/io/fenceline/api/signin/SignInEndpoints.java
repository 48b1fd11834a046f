package io.fenceline.api.signin;

import static io.fenceline.api.http.Problems.unavailable;
import static io.fenceline.client.Problem.Kind.FORBIDDEN;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.NOT_FOUND;
import static io.fenceline.client.Problem.Kind.UNAUTHENTICATED;
import static io.fenceline.client.Problem.Kind.UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.fenceline.api.Apps;
import io.fenceline.api.Role;
import io.fenceline.api.Token;
import io.fenceline.api.Tokens;
import io.fenceline.api.endpoint.LogClient;
import io.fenceline.api.endpoint.RequestReader;
import io.fenceline.api.http.ApiCall;
import io.fenceline.api.http.Endpoint;
import io.fenceline.api.http.Reply;
import io.fenceline.api.http.RequestFields;
import io.fenceline.api.http.RequestKind;
import io.fenceline.api.signin.TrustedIssuers.Trusted;
import io.fenceline.base.Texts;
import io.fenceline.client.IssuedToken;
import io.fenceline.client.Issuer;
import io.fenceline.client.SignIn;
import io.fenceline.log.CredentialRecords;
import io.fenceline.log.CredentialRecords.FirstUse;
import io.fenceline.oidc.IssuerTokens;
import io.fenceline.protocol.pb.Request;
import io.vertx.core.Future;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges an issuer's token for one of the cluster's. No other request involves an issuer, so its
 * outage stops only new sign-ins.
 *
 * @param workers may be blocked by an issuer that hangs
 */
public record SignInEndpoints(
    LogClient log,
    TrustedIssuers issuers,
    Tokens tokens,
    CredentialRecords records,
    Executor workers) {
  private static final Logger LOG = LoggerFactory.getLogger(SignInEndpoints.class);
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration TIME_TO_ENROL = Duration.ofMinutes(10);
  private static final int LEAST_ATTEMPT_LENGTH = 16;
  private static final int USUAL_INTERVAL_SECONDS = 5;
  private static final int KEYS_RETRY_MILLIS = 1_000;
  private static final String CALLER = "sign-in";

  /**
   * An issuer's token that has passed, and what it earns.
   *
   * @param digest names the issuer's token, which is good until {@code expires}
   * @param earned makes the cluster's token, for a start
   */
  private record Passed(
      String digest,
      Instant expires,
      JsonNode subject,
      long revision,
      Function<Instant, Token> earned) {}

  public List<Endpoint> all() {
    return List.of(
        Endpoint.of("POST /v1/sign-ins", Set.of(), RequestKind.SIGN_IN, this::signIn),
        Endpoint.of("POST /v1/sign-ins/device", Set.of(), RequestKind.APPROVAL, this::begin));
  }

  private Future<RequestFields> fields(ApiCall call, String... names) {
    return call.body()
        .map(body -> RequestReader.fields(body, List.of(names)))
        .compose(fields -> log.catchUp(call).map(fields));
  }

  private Future<Reply> signIn(ApiCall call) {
    return fields(call, "token", "attempt", "issuer", "device_code")
        .compose(fields -> {
          if (fields.text("device_code").isPresent()) {
            return collect(call, fields.text("issuer"), fields.requiredText("device_code"));
          }
          if (fields.requiredText("attempt").length() < LEAST_ATTEMPT_LENGTH) {
            throw INVALID.because("'attempt' must be a secret of 16 characters or more");
          }
          return exchange(
              call,
              fields.text("issuer"),
              fields.requiredText("token"),
              fields.requiredText("attempt"));
        });
  }

  /** The first attempt is recorded, so that a copy of a token which has been used earns nothing. */
  private Future<Reply> exchange(
      ApiCall call, Optional<String> name, String issuersToken, String attempt) {
    return call.offload(workers, () -> check(name, issuersToken))
        .compose(passed -> {
          // Under another token key a repeat would get another id, which nobody has withdrawn.
          String under = passed.revision() + " " + tokens.ids().issuer();
          var use = new FirstUse(digest(under + " " + attempt), issuers.now());
          Request claim = records.claimSignIn(passed.digest(), passed.expires(), use);
          return call.await(log.service().submit(claim, CALLER))
              .compose(_ -> log.catchUp(call))
              .map(_ -> give(passed, use.attempt()));
        });
  }

  /** A repeat gets the first attempt's token, and so can neither renew it nor undo a sign-out. */
  private Reply give(Passed passed, String attempt) {
    FirstUse first =
        records
            .firstUse(passed.digest())
            .orElseThrow(() -> unavailable("the log did not record the sign-in"));
    if (!first.attempt().equals(attempt)) {
      LOG.atWarn().addKeyValue("subject", passed.subject()).log("An issuer's token came twice");
      throw UNAUTHENTICATED.because("that token has been used; get a new one from its issuer");
    }
    Token token = passed.earned().apply(first.at());
    List<String> roles = token.roles().stream().sorted().map(Role::toString).toList();
    LOG.atInfo()
        .addKeyValue("subject", passed.subject())
        .addKeyValue("roles", roles)
        .log("Signed in with the {}", token);
    var issued = new IssuedToken(token.id(), token.text(), token.ends().toString());
    return Reply.json(new SignIn(issued, token.name(), roles, false));
  }

  private Passed check(Optional<String> name, String issuersToken) {
    try {
      SignedJWT signed = IssuerTokens.parse(issuersToken);
      Trusted trusted = issuerOf(name, signed.getJWTClaimsSet());
      JWTClaimsSet verified = trusted.tokens().verify(issuersToken);
      JsonNode claims = JSON.valueToTree(verified.toJSONObject());
      // Without the signature, which can be spelt in several ways.
      String digest = digest(new String(signed.getSigningInput(), UTF_8));
      Instant expires = verified.getExpirationTime().toInstant();
      return new Passed(
          digest, expires, claims.path("sub"), trusted.revision(), earn(trusted, claims, digest));
    } catch (ParseException _) {
      throw UNAUTHENTICATED.because("that is not a signed JSON Web Token");
    } catch (IllegalArgumentException e) {
      throw FORBIDDEN.because(String.valueOf(e.getMessage()));
    } catch (IssuerTokens.NoSuchKeyYet e) {
      throw UNAVAILABLE.retryAfter(KEYS_RETRY_MILLIS, String.valueOf(e.getMessage()));
    } catch (IssuerTokens.Invalid e) {
      throw UNAUTHENTICATED.because("the issuer's token is refused: " + e.getMessage());
    } catch (IOException e) {
      throw UNAVAILABLE.retryAfter(
          KEYS_RETRY_MILLIS, "this node cannot get the issuer's keys: " + e.getMessage());
    }
  }

  private Trusted issuerOf(Optional<String> name, JWTClaimsSet unverified) {
    List<Trusted> named =
        issuers.all().stream()
            .filter(each -> name.map(each.name()::equals).orElse(true))
            .filter(each -> each.issuer().url().equals(unverified.getIssuer()))
            .toList();
    return named.stream()
        .filter(each -> unverified.getAudience().contains(each.issuer().audience()))
        .findFirst()
        .orElseThrow(() ->
            UNAUTHENTICATED.because(
                named.isEmpty()
                    ? "the cluster does not trust that token's issuer; see 'fenceline issuer trust'"
                    : "that token is meant for another audience than "
                        + named.getFirst().issuer().audience()));
  }

  private Function<Instant, Token> earn(Trusted trusted, JsonNode claims, String digest) {
    Issuer issuer = trusted.issuer();
    Issuer.Rule rule = Rules.firstMatch(issuer, claims);
    var session = new Token.Session(trusted.name(), trusted.revision());
    String pool = rule.pool();
    if (pool != null) {
      // A host's name follows from this id and its key, so it stays the same if it joins again.
      String id = digest(trusted.name() + ":" + pool);
      return at ->
          tokens.issueForSession(
              id, session, pool + "-*", Set.of(Role.JOIN), Apps.ALL, at, TIME_TO_ENROL);
    }
    String name = trusted.name() + ":" + Rules.person(issuer, claims);
    Texts.checkName("the person's name", name);
    return at ->
        tokens.issueForSession(
            digest, session, name, Rules.roles(rule), Rules.apps(rule), at, Rules.session(issuer));
  }

  private Future<Reply> begin(ApiCall call) {
    return fields(call, "issuer")
        .compose(fields -> call.offload(workers, () -> begin(forPeople(fields.text("issuer")))));
  }

  private static Reply begin(Trusted trusted) {
    Issuer issuer = trusted.issuer();
    String scopes = requireNonNullElse(issuer.scopes(), "openid profile email");
    JsonNode begun =
        post(
            trusted,
            requireNonNull(trusted.registration().device()),
            Map.of("client_id", issuer.audience(), "scope", scopes));
    if (!begun.has("device_code")) {
      throw UNAUTHENTICATED.because(
          "the issuer says %s. Its client '%s' must be public, allow the device grant, and not require PKCE"
              .formatted(errorIn(begun), issuer.audience()));
    }
    // Google, and Entra ID at its first addresses, use the last of these names.
    String page =
        Stream.of("verification_uri_complete", "verification_uri", "verification_url")
            .map(name -> begun.path(name).asText(""))
            .filter(address -> !address.isEmpty())
            .findFirst()
            .orElseThrow(
                () -> UNAUTHENTICATED.because("the issuer named no page at which to approve"));
    return Reply.json(
        new SignIn.Device(
            trusted.name(),
            page,
            begun.path("user_code").asText(),
            begun.path("device_code").asText(),
            Math.max(begun.path("interval").asInt(USUAL_INTERVAL_SECONDS), 1)));
  }

  private Future<Reply> collect(ApiCall call, Optional<String> name, String deviceCode) {
    call.become(RequestKind.APPROVAL);
    return call.offload(workers, () -> forPeople(name))
        .compose(at -> collect(call, at, deviceCode));
  }

  private Future<Reply> collect(ApiCall call, Trusted at, String deviceCode) {
    return call.offload(workers, () -> poll(at, deviceCode))
        .compose(polled -> {
          String error = polled.path("error").asText();
          if (error.equals("authorization_pending") || error.equals("slow_down")) {
            var waiting = new SignIn(null, null, List.of(), error.equals("slow_down"));
            return Future.succeededFuture(Reply.json(waiting));
          }
          if (!polled.has("id_token")) {
            throw UNAUTHENTICATED.because(
                error.isEmpty()
                    ? "the issuer gave no ID token; its 'scopes' must include openid"
                    : "the issuer says %s; begin again".formatted(errorIn(polled)));
          }
          return exchange(
              call, Optional.of(at.name()), polled.path("id_token").asText(), deviceCode);
        });
  }

  private static String errorIn(JsonNode reply) {
    JsonNode why = reply.path("error_description");
    return Ascii.truncate(
        reply.path("error") + (why.isMissingNode() ? "" : ", " + why), 300, "...");
  }

  private static JsonNode poll(Trusted trusted, String deviceCode) {
    return post(
        trusted,
        requireNonNull(trusted.registration().tokens()),
        Map.of(
            "grant_type",
            "urn:ietf:params:oauth:grant-type:device_code",
            "client_id",
            trusted.issuer().audience(),
            "device_code",
            deviceCode));
  }

  private static JsonNode post(Trusted trusted, URI address, Map<String, String> form) {
    try {
      return trusted.provider().post(address, form);
    } catch (IOException e) {
      throw UNAVAILABLE.retryAfter(KEYS_RETRY_MILLIS, String.valueOf(e.getMessage()));
    }
  }

  private Trusted forPeople(Optional<String> name) {
    List<Trusted> open =
        issuers.all().stream().filter(each -> each.registration().device() != null).toList();
    if (open.isEmpty()) {
      throw NOT_FOUND.because(
          "the cluster trusts no issuer at which people can sign in; see 'fenceline issuer trust'");
    }
    List<Trusted> chosen =
        open.stream().filter(each -> name.map(each.name()::equals).orElse(true)).toList();
    if (chosen.size() != 1) {
      throw INVALID.because("name one of the issuers " + open.stream().map(Trusted::name).toList());
    }
    return chosen.getFirst();
  }

  static String digest(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, 32);
  }
}
