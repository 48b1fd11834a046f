package io.fenceline.spring.it;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A user's browser and an app, going through the authorization code flow once. */
final class Login {
  private static final String CALLBACK = "http://127.0.0.1/callback";

  /** The example of RFC 7636. */
  private static final String VERIFIER = "dBjftJeZ4CVP-mB92K27uhbUJU1p1r_wW1gFWFOEjXk";

  private static final String CHALLENGE = "E9Melhoa2OwvFrEMTJguCHaoeK1t8URWbuGJSstw-cM";

  boolean askedForConsent;

  /** The token endpoint's answer, or the page at which the login is or has failed. */
  HttpResponse<String> answer;

  private final Keycloak keycloak;
  private final String app;
  private final Map<String, String> cookies;

  Login(Keycloak keycloak, String user, String app, String scope) throws Exception {
    this(keycloak, user, app, scope, "code");
  }

  Login(Keycloak keycloak, String user, String app, String scope, String responseType)
      throws Exception {
    this(keycloak, app, new HashMap<>());
    open(user, scope, responseType);
    agree();
    redeem();
  }

  private Login(Keycloak keycloak, String app, Map<String, String> cookies) {
    this.keycloak = keycloak;
    this.app = app;
    this.cookies = cookies;
  }

  /** Stops at the consent screen, or else before the app uses its code. */
  static Login begin(Keycloak keycloak, String user, String app, String scope) throws Exception {
    return new Login(keycloak, app, new HashMap<>()).open(user, scope, "code");
  }

  /** Begins another in the same browser. */
  Login beginAgain(String user, String scope) throws Exception {
    return new Login(keycloak, app, cookies).open(user, scope, "code");
  }

  /** Logs in again in the same browser, at a node that needs to show no page. */
  Login againAt(Keycloak node, String user, String scope) throws Exception {
    return new Login(node, app, cookies).open(user, scope, "code").redeem();
  }

  /** Approves a device in a new browser. */
  static Login approveDevice(Keycloak keycloak, String user, String app, String address)
      throws Exception {
    return new Login(keycloak, app, new HashMap<>()).signIn(user, address).agree();
  }

  /** Approves another in the same browser. */
  void approveDevice(String user, String address) throws Exception {
    new Login(keycloak, app, cookies).signIn(user, address).agree();
  }

  private Login open(String user, String scope, String responseType) throws Exception {
    String query =
        Keycloak.encode(
            "response_type",
            responseType,
            "nonce",
            user,
            "client_id",
            app,
            "redirect_uri",
            CALLBACK,
            "scope",
            scope,
            "code_challenge",
            CHALLENGE,
            "code_challenge_method",
            "S256");
    return signIn(user, endpoint("auth?" + query));
  }

  private Login signIn(String user, String address) throws Exception {
    answer = visit(HttpRequest.newBuilder(URI.create(address)));
    if (answer.body().contains("name=\"password\"")) {
      answer = submit(answer, "username", user, "password", user);
    }
    return this;
  }

  Login agree() throws Exception {
    if (answer.statusCode() == 200) {
      askedForConsent = true;
      String code = find(answer.body(), "name=\"code\" value=\"([^\"]+)");
      answer = submit(answer, "code", code, "accept", "Yes");
    }
    return this;
  }

  Login redeem() throws Exception {
    HttpResponse<String> page = answer;
    answer =
        page.statusCode() != 302
            ? page
            : keycloak.call(
                app,
                "token",
                "grant_type",
                "authorization_code",
                "redirect_uri",
                CALLBACK,
                "code_verifier",
                VERIFIER,
                "code",
                find(page.headers().firstValue("Location").orElseThrow(), "[?&#]code=([^&]+)"));
    return this;
  }

  String accessToken() throws Exception {
    return field(answer, "access_token");
  }

  HttpResponse<String> refresh() throws Exception {
    String token = field(answer, "refresh_token");
    return keycloak.call(app, "token", "grant_type", "refresh_token", "refresh_token", token);
  }

  HttpResponse<String> refreshAt(Keycloak node, String scope) throws Exception {
    String token = field(answer, "refresh_token");
    return node.call(
        app, "token", "grant_type", "refresh_token", "refresh_token", token, "scope", scope);
  }

  static String field(HttpResponse<String> tokens, String name) throws Exception {
    assertThat(tokens.statusCode()).as(tokens.body()).isEqualTo(200);
    return Keycloak.JSON.readTree(tokens.body()).get(name).asText();
  }

  private HttpResponse<String> submit(HttpResponse<String> page, String... fields)
      throws Exception {
    String action = find(page.body(), "action=\"([^\"]+)").replace("&amp;", "&");
    return visit(Keycloak.form(page.uri().resolve(action).toString(), fields));
  }

  /** Keycloak marks its cookies as secure on loopback, so the JDK would not send them back. */
  private HttpResponse<String> visit(HttpRequest.Builder request) throws Exception {
    request.header("Cookie", String.join("; ", cookies.values()));
    var page = keycloak.send(request);
    for (String header : page.headers().allValues("Set-Cookie")) {
      cookies.put(header.substring(0, header.indexOf('=')), header.split(";", 2)[0]);
    }
    String next = page.headers().firstValue("Location").orElse(CALLBACK);
    return next.startsWith(CALLBACK) ? page : visit(HttpRequest.newBuilder(URI.create(next)));
  }

  private String endpoint(String name) {
    return keycloak.issuer() + "/protocol/openid-connect/" + name;
  }

  private static String find(String text, String pattern) {
    Matcher match = Pattern.compile(pattern).matcher(text);
    assertThat(match.find()).as("%s in %s", pattern, text).isTrue();
    return match.group(1);
  }
}
