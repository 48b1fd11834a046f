package io.fenceline.api;

import static io.fenceline.api.MockIssuer.group;
import static io.fenceline.client.FencelineClient.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import io.fenceline.client.Grant;
import io.fenceline.client.IssuedToken;
import io.fenceline.client.Issuer;
import io.fenceline.client.Search;
import io.fenceline.client.SignIn;
import io.fenceline.client.Targets;
import io.fenceline.log.Service;
import io.fenceline.log.ledger.IssuerSetting;
import io.fenceline.protocol.HostCertificates;
import io.fenceline.protocol.pb.Request;
import io.fenceline.receipt.Receipt;
import java.security.PublicKey;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** People and hosts exchange a mock issuer's tokens for the cluster's. */
@Timeout(180)
class SignInTest extends OnThreeNodes {
  private static final Issuer.Rule OFFICERS = group("officers", "revoke", "audit");
  private static final Issuer.Rule NURSES =
      new Issuer.Rule("/ward/teams", "nurses", List.of("grant"), List.of("ward"), null);
  private static final Issuer.Rule AGENTS = new Issuer.Rule("sub", "agent", null, null, "web");

  private MockIssuer issuer;

  @BeforeEach
  void trust() throws Exception {
    issuer = new MockIssuer();
    await(client.issuers().trust("corp", issuer.with(NURSES, OFFICERS, AGENTS)));
    // The follower catches up before it answers.
    http.get("/v1/issuers");
  }

  @AfterEach
  void stopIssuer() {
    issuer.close();
  }

  private String signIn(JWTClaimsSet.Builder claims) throws Exception {
    SignIn done = await(client.issuers().signIn(issuer.sign(claims), newAttempt()));
    return requireNonNull(done.token()).token();
  }

  private static String newAttempt() {
    return UUID.randomUUID().toString();
  }

  private static Http.Response exchange(String token, String attempt) {
    return http.as("")
        .post("/v1/sign-ins", "{'token':'" + token + "','attempt':'" + attempt + "'}");
  }

  private static void assertRefused(Http.Response reply, int status, String why) {
    assertThat(reply.detail()).contains(why);
    assertThat(reply.status()).isEqualTo(status);
  }

  @Test
  void aReceiptNamesThePersonAndIsFoundByThatName() throws Exception {
    Http ada = http.as(signIn(issuer.claims("ada~l\u00f6@example.org", "staff", "officers")));
    client.revoke(Targets.patient("ann")).await();

    long id = ada.post("/v1/revokes?wait=9s", "{'patient':'ann'}").json().get("id").asLong();

    Search hers = Search.ALL.withRequester("corp:ada~l\u00f6@example.org");
    assertThat(await(client.search(hers)).receipts()).extracting(Receipt::id).containsExactly(id);
    assertRefused(ada.post("/v1/tokens/renewal", ""), 403, "fenceline login");
    assertRefused(ada.get("/v1/issuers"), 403, "role admin");
  }

  @Test
  void onlyTheFirstRuleThatMatchesCounts() throws Exception {
    Http nurse =
        http.as(signIn(issuer.claims("bo", "officers").claim("ward", Map.of("teams", "nurses"))));
    String grant = "{'patient':'bob','app':'ward','scope':'labs'}";

    assertThat(nurse.post("/v1/grants", grant).status()).isEqualTo(200);
    assertRefused(nurse.post("/v1/grants", grant.replace("ward", "other")), 403, "confined");
    assertRefused(nurse.post("/v1/revokes", grant), 403, "role revoke");
    assertRefused(
        exchange(issuer.sign(issuer.claims("cy", "staff")), newAttempt()), 403, "no rule");
  }

  @Test
  void aTokenThatIsExpiredForeignOrForgedEarnsNothing() throws Exception {
    long past = Instant.now().getEpochSecond() - 20;
    try (MockIssuer other = new MockIssuer()) {
      String good = issuer.sign(issuer.claims("ada", "officers"));
      String others = issuer.sign(issuer.claims("eve", "officers"));
      Map.of(
              issuer.sign(issuer.claims("ada", "officers").claim("exp", past)), "expired",
              issuer.sign(issuer.claims("ada", "officers").claim("exp", null)), "exp",
              issuer.sign(issuer.claims("ada", "officers").audience("mail")), "another audience",
              other.sign(other.claims("ada", "officers")), "does not trust",
              new PlainJWT(issuer.claims("ada", "officers").build()).serialize(), "not a signed",
              others.replaceFirst("[^.]*$", good.replaceFirst(".*[.]", "")), "signature")
          .forEach((token, why) -> assertRefused(exchange(token, newAttempt()), 401, why));
    }
  }

  @Test
  void aTokenWorksOnceButItsOwnAttemptMayBeRepeated() throws Exception {
    String token = issuer.sign(issuer.claims("ada", "officers"));
    String attempt = newAttempt();
    IssuedToken first = requireNonNull(await(client.issuers().signIn(token, attempt)).token());
    Thread.sleep(1_100);

    assertRefused(exchange(token, newAttempt()), 401, "has been used");
    assertThat(exchange(token, attempt).json().at("/token/token").asText())
        .isEqualTo(first.token());

    await(client.issuers().trust("corp", issuer.with(OFFICERS)));
    assertRefused(exchange(token, attempt), 401, "has been used");
  }

  @Test
  void aNewKeyIsTakenAtOnce() throws Exception {
    signIn(issuer.claims("ada", "officers"));
    issuer.rotate();

    assertThat(http.as(signIn(issuer.claims("ada", "officers"))).get("/v1/registry").status())
        .isEqualTo(200);
  }

  @Test
  void anOutageStopsNobodyWhoHasSignedIn() throws Exception {
    Http ada = http.as(signIn(issuer.claims("ada", "officers")));
    issuer.close();

    assertThat(ada.post("/v1/revokes?wait=9s", "{'patient':'cat'}").status()).isEqualTo(200);
    assertThat(await(client.grant(Grant.of("dan", "app", "labs")))).isNotEmpty();
    assertRefused(http.as("").post("/v1/sign-ins/device", "{}"), 503, "gave no answer");
  }

  @Test
  void aChangeOfTheIssuerSignsItsPeopleOutAndARepeatDoesNot() throws Exception {
    Http ada = http.as(signIn(issuer.claims("ada", "officers")));
    await(client.issuers().trust("corp", issuer.with(NURSES, OFFICERS, AGENTS)));
    assertThat(ada.get("/v1/registry").status()).isEqualTo(200);

    Http joiner = http.as(signIn(issuer.claims("agent")));
    await(client.issuers().trust("corp", issuer.with(OFFICERS)));
    assertRefused(ada.get("/v1/registry"), 401, "sign in again");
    assertRefused(joiner.post("/v1/enrolments", "{}"), 401, "sign in again");

    Http again = http.as(signIn(issuer.claims("ada", "officers")));
    await(client.issuers().remove("corp"));
    assertRefused(again.get("/v1/registry"), 401, "sign in again");
    assertThat(await(client.issuers().list())).isEmpty();
    assertRefused(
        exchange(issuer.sign(issuer.claims("ada", "officers")), newAttempt()),
        401,
        "does not trust");
  }

  @Test
  void onlyItsOwnPoolsIdPassesForWithdrawn() throws Exception {
    await(
        client
            .issuers()
            .trust("corp", issuer.with(new Issuer.Rule("sub", "a", null, null, "old"))));
    String own = Tokens.idIn(signIn(issuer.claims("a")));

    assertThat(http.send("PUT", "/v1/withdrawals/" + own, "").status()).isEqualTo(200);
    assertRefused(
        http.send("PUT", "/v1/withdrawals/" + Tokens.poolId("0".repeat(32)), ""), 404, "no record");
  }

  @Test
  void theIssuersOwnWordsAndPageReachThePerson() throws Exception {
    issuer.device = "{'error':'invalid_request','error_description':'no code_challenge'}";
    assertRefused(http.as("").post("/v1/sign-ins/device", "{}"), 401, "no code_challenge");

    issuer.device = "{'device_code':'d','user_code':'u','verification_url':'@/page'}";
    assertThat(await(client.issuers().begin(null)).url()).isEqualTo(issuer.url + "/page");
  }

  @Test
  void aRuleMatchesAClaimThatIsATruthValue() throws Exception {
    var rule = new Issuer.Rule("staff", "true", List.of("audit"), null, null);
    await(client.issuers().trust("corp", issuer.with(rule)));

    assertThat(signIn(issuer.claims("ada").claim("staff", true))).isNotEmpty();
  }

  @Test
  void aSecondNameForTheSameAudienceIsRefused() {
    String twin =
        "{'url':'%s','audience':'fenceline','rules':[{'claim':'sub','value':'a','roles':['admin']}]}";

    assertRefused(http.send("PUT", "/v1/issuers/a", twin.formatted(issuer.url)), 400, "'corp' has");
  }

  @Test
  void aSignInAtOneNameIsJudgedByThatName() throws Exception {
    var wider = new Issuer(issuer.url, "other", List.of(group("officers", "admin")));
    await(client.issuers().trust("a", wider));
    SignIn.Device begun = await(client.issuers().begin("corp"));
    issuer.approved =
        issuer.sign(issuer.claims("ada", "officers").audience(List.of("other", "fenceline")));

    assertThat(await(client.issuers().collect(begun)).name()).isEqualTo("corp:ada");
    await(client.issuers().remove("a"));
  }

  @Test
  void ofTwoChangesFromOneRevisionOnlyTheFirstIsMade() {
    Service log = requireNonNull(cluster.servers.get(cluster.follower())).service();
    log.catchUp().join();
    IssuerSetting known = IssuerSetting.in(log.settings(), "corp");
    List<Boolean> refused =
        Stream.of("", known.json())
            .map(json -> new IssuerSetting("corp", known.revision() + 1, known.authority(), json))
            .map(next -> Request.newBuilder().setSetting(next.replacing(known)).build())
            .map(change -> log.submit(change, "").join().hasRejection())
            .toList();

    assertThat(refused).containsExactly(false, true);
  }

  @Test
  void anAddressThatTheIssuerHasNotVerifiedNamesNobody() throws Exception {
    var byEmail =
        new Issuer(
            issuer.url, MockIssuer.AUDIENCE, null, null, "email", null, 60, List.of(OFFICERS));
    await(client.issuers().trust("corp", byEmail));
    JWTClaimsSet.Builder claims = issuer.claims("7", "officers").claim("email", "ada@example.org");

    assertRefused(exchange(issuer.sign(claims), newAttempt()), 403, "has not verified");
    assertThat(Tokens.nameIn(signIn(claims.claim("email_verified", true))))
        .isEqualTo("corp:ada@example.org");
  }

  @Test
  void aPersonApprovesAtTheIssuer() throws Exception {
    SignIn.Device begun = await(client.issuers().begin(null));
    assertThat(begun.userCode()).isEqualTo(MockIssuer.USER_CODE);
    assertThat(await(client.issuers().collect(begun)).token()).isNull();

    issuer.approved = issuer.sign(issuer.claims("ada", "officers"));

    SignIn done = await(client.issuers().collect(begun));
    assertThat(done.name()).isEqualTo("corp:ada");
    assertThat(done.roles()).containsExactly("revoke", "audit");
  }

  @Test
  void eachKeyOfAPoolIsOneHostHoweverOftenItJoins() throws Exception {
    List<PublicKey> keys =
        IntStream.range(0, 3).mapToObj(_ -> HostCertificates.newKeys().getPublic()).toList();

    for (PublicKey key : List.of(keys.get(0), keys.get(1), keys.get(0), keys.get(2))) {
      Http joiner = http.as(signIn(issuer.claims("agent")));
      String body = "{'public_key':'" + Base64.getEncoder().encodeToString(key.getEncoded()) + "'}";
      // A node says where agents reach it soon after its start.
      Awaitility.await()
          .atMost(Cluster.START)
          .until(() -> joiner.post("/v1/enrolments", body).status() == 200);
      assertRefused(joiner.get("/v1/registry"), 403, "lacks");
    }

    assertThat(await(client.knownHosts()))
        .hasSize(3)
        .allSatisfy(host -> assertThat(host.name()).matches("web-[0-9a-f]{16}"));
  }

  @Test
  void anIssuerThatCouldNotWorkOrWouldGiveTooMuchIsRefused() {
    String rule = "'rules':[{'claim':'sub','value':'a','roles':['audit']%s}]}";
    String good = "{'url':'" + issuer.url + "','audience':'a'," + rule;
    Map.of(
            good.formatted(",'app':['ward']"), "\"app\"",
            good.formatted(",'apps':[]"), "at least one app",
            good.formatted(",'pool':'web'"), "no roles",
            good.formatted("").replace("audit", "join"), "the roles are",
            good.formatted("").replace("'audience':'a',", ""), "'audience' is missing",
            good.formatted("").replace(issuer.url, issuer.url + "/"), "calls itself",
            good.formatted("").replace(issuer.url, "ftp://127.0.0.1"), "https")
        .forEach((body, why) -> assertRefused(http.send("PUT", "/v1/issuers/bad", body), 400, why));
    assertThat(await(client.issuers().list())).containsOnlyKeys("corp");
  }
}
