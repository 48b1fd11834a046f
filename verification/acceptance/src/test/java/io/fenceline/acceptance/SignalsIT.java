package io.fenceline.acceptance;

import static io.fenceline.acceptance.SignalsPartner.JSON;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.jwk.JWKSet;
import com.sun.net.httpserver.HttpExchange;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.harness.Child;
import io.fenceline.harness.Wait;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SignalsIT extends OnSite {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /** More than a receiver's window holds, so that the dead receiver's is full. */
  private static final int STORM = 1_200;

  private SignalsPartner partner;
  private JWKSet keys;

  /** What the polling receiver has acknowledged, in the order of first arrival, by id. */
  private final Map<String, JsonNode> polled = new LinkedHashMap<>();

  @BeforeEach
  void meetPartner() throws Exception {
    partner = site.own(new SignalsPartner(site));
  }

  @Test
  void everyReceiverGetsItsOwnEventsThroughKillsOfTheTransmitterAndOfTheLeader() throws Exception {
    Queue<String> taken = new ConcurrentLinkedQueue<>();
    AtomicInteger room = new AtomicInteger(100);
    AtomicInteger redirected = new AtomicInteger();
    AtomicInteger followed = new AtomicInteger();
    String ward =
        partner.serve(
            "/ward",
            call -> {
              String token = new String(call.getRequestBody().readAllBytes(), UTF_8);
              var headers = call.getRequestHeaders();
              boolean takes =
                  "Bearer ours".equals(headers.getFirst("Authorization"))
                      && "application/secevent+jwt".equals(headers.getFirst("Content-Type"))
                      && room.getAndDecrement() > 0;
              if (takes) {
                taken.add(token);
              }
              answer(call, takes ? 202 : 200);
            });
    String elsewhere =
        partner.serve(
            "/elsewhere",
            call -> {
              followed.incrementAndGet();
              answer(call, 202);
            });
    String moved =
        partner.serve(
            "/moved",
            call -> {
              call.getResponseHeaders().set("Location", elsewhere);
              answer(call, 307);
              redirected.incrementAndGet();
            });
    Files.writeString(site.file("ward.header"), "Bearer ours\n");
    configure(
        pushed("ward", ward),
        pushed("moved", moved),
        pushed("hung", partner.serve("/hung", _ -> {})),
        Map.of("name", "diary", "app", "diary", "audience", "diary"));
    site.ok("token issue signals --role audit --out signals");
    Child transmitter = start("signals");

    List<String> patients = IntStream.range(0, STORM).mapToObj(i -> "p" + i).toList();
    client
        .grantBatch(patients.stream().map(p -> Grant.of(p, "ward", "labs")).toList(), false)
        .join();
    client.grant(Grant.of("ada", "ward", "labs")).join();
    client.grant(Grant.of("ada", "diary", "labs")).join();
    client.grant(Grant.of("bea", "diary", "labs")).join();
    long hold = client.hold(Targets.patient("ada"), "B-1", "disputed").join().id();
    client.revokeBatch(patients.stream().map(Targets::patient).toList()).await();
    Wait.until("ward refuses events", PATIENCE, () -> room.get() < 0 && taken.size() == 100);
    Wait.until("the hold is offered", PATIENCE, () -> !poll("{}").isEmpty());
    assertThat(poll("{}")).map(SignalsPartner::brief).containsExactly("hold ada");
    transmitter.kill();

    client.lift(hold, "cleared").join();
    room.set(Integer.MAX_VALUE);
    Child restarted = start("signals");
    site.kill(List.of(Site.leader(client)));
    client.revoke(Targets.grant("bea", "diary", "labs")).await();
    client.revoke(Targets.patient("ada")).await();

    pollUntil(4);
    assertThat(polled.values().stream().map(SignalsPartner::brief))
        .containsExactly("hold ada", "lift ada", "session-revoked bea", "session-revoked ada");
    assertThat(polled.values().toString()).doesNotContain("ward", "B-1", "disputed");
    assertThat(List.copyOf(polled.values()).get(2).at("/sub_id/scope/id").asText())
        .isEqualTo("labs");

    Map<String, JsonNode> got = new LinkedHashMap<>();
    Wait.until(
        "ward has every event",
        PATIENCE,
        () -> {
          for (String token; (token = taken.poll()) != null; ) {
            JsonNode claims = partner.claims(token, keys, "ward");
            got.putIfAbsent(claims.get("jti").asText(), claims);
          }
          return got.size() >= STORM + 3;
        });
    List<String> order = got.values().stream().map(SignalsPartner::brief).toList();
    assertThat(order).hasSize(STORM + 3).startsWith("hold ada");
    assertThat(order).endsWith("lift ada", "session-revoked ada");
    assertThat(order.subList(1, STORM + 1))
        .containsExactlyInAnyOrderElementsOf(
            patients.stream().map(patient -> "session-revoked " + patient).toList());
    assertThat(got.values().toString()).doesNotContain("diary", "B-1");
    Wait.until("the redirect is met again", PATIENCE, () -> redirected.get() >= 3);
    assertThat(followed).hasValue(0);
    for (String words : List.of("no answer within 10 s", "it answered 307")) {
      Wait.until(words, PATIENCE, () -> restarted.output().contains(words));
    }
    assertThat(restarted.output()).doesNotContainPattern("\\bada\\b");
  }

  @Test
  void aReceiverIsToldOfARestoreAndCanChangeNoStream() throws Exception {
    configure(
        Map.of("name", "diary", "app", "diary", "audience", "diary"),
        Map.of("name", "ward", "app", "ward", "audience", "ward"));
    client.grant(Grant.of("ada", "diary", "labs")).join();
    client.grant(Grant.of("bea", "diary", "labs")).join();
    client.revoke(Targets.patient("ada")).await();
    Recovery recovery = new Recovery(site);
    Path backup = recovery.backUp();
    client.revoke(Targets.patient("bea")).await();
    Child transmitter = start(".fenceline");
    pollUntil(2);
    assertThat(site.run(2, "signals signals.json")).contains("another transmitter");

    assertThat(partner.ok("diary", "GET", "/stream", "").at("/0/delivery/endpoint_url").asText())
        .isEqualTo(partner.issuer + "/poll");
    assertThat(status("", "POST", "/poll", "{}")).isEqualTo(401);
    assertThat(status("diary", "GET", "/stream?stream_id=ward", "")).isEqualTo(404);
    assertThat(status("diary", "POST", "/verify", "{\"stream_id\":\"ward\"}")).isEqualTo(404);
    assertThat(status("diary", "POST", "/stream", "{}")).isEqualTo(409);
    assertThat(status("diary", "PATCH", "/stream", "{\"stream_id\":\"diary\"}")).isEqualTo(403);
    for (String bad : List.of("{", "[]", "{\"ack\":\"x\"}", "{\"maxEvents\":-1}")) {
      assertThat(status("diary", "POST", "/poll", bad)).as(bad).isEqualTo(400);
    }
    assertThat(status("diary", "POST", "/verify", "{\"stream_id\":\"diary\",\"state\":\"s1\"}"))
        .isEqualTo(204);
    pollUntil(3);
    transmitter.kill();

    recovery.restore(backup);
    start(".fenceline");
    pollUntil(4);
    List<JsonNode> events = List.copyOf(polled.values());
    assertThat(events)
        .map(SignalsPartner::brief)
        .containsExactly("session-revoked ada", "session-revoked bea", "verification", "gap");
    assertThat(events.get(2).findValue("state").asText()).isEqualTo("s1");
    assertThat(events.get(3).findValue("cause").asText()).isEqualTo("restore");
  }

  @Test
  void aKeyThatIsNotTheCertificatesIsRefusedAtTheStart() throws Exception {
    configure(Map.of("name", "ward", "app", "ward", "audience", "ward"));
    byte[] other = KeyPairGenerator.getInstance("EC").generateKeyPair().getPrivate().getEncoded();
    partner.pem("tls.key", "PRIVATE KEY", other);

    assertThat(site.run(2, "signals signals.json")).contains("tls.key is not the key of");
  }

  private static void answer(HttpExchange call, int status) throws IOException {
    try (call) {
      call.getRequestBody().readAllBytes();
      call.sendResponseHeaders(status, -1);
    }
  }

  private static Map<String, String> pushed(String name, String address) {
    var receiver = new HashMap<>(Map.of("name", name, "app", "ward", "audience", name));
    receiver.putAll(
        Map.of("push", address, "authorization", "ward.header", "authority", "tls.pem"));
    return receiver;
  }

  private void configure(Object... receivers) throws IOException {
    JSON.writeValue(
        site.file("signals.json").toFile(),
        Map.of(
            "version",
            1,
            "issuer",
            partner.issuer,
            "listen",
            partner.listen,
            "certificate",
            "tls.pem",
            "key",
            "tls.key",
            "state",
            "state",
            "receivers",
            receivers));
  }

  /** Tokens from after a restart are checked with the keys from before it. */
  private Child start(String credentials) throws Exception {
    Child transmitter = site.fenceline("signals", "signals signals.json --dir " + credentials);
    transmitter.awaitOutput("listens");
    if (keys == null) {
      keys = partner.keys();
    }
    return transmitter;
  }

  private int status(String receiver, String method, String path, String body) throws Exception {
    return partner.call(receiver, method, path, body).statusCode();
  }

  private List<JsonNode> poll(String request) throws Exception {
    List<JsonNode> events = new ArrayList<>();
    for (var set : partner.ok("diary", "POST", "/poll", request).get("sets").properties()) {
      events.add(partner.claims(set.getValue().asText(), keys, "diary"));
      assertThat(events.getLast().get("jti").asText()).isEqualTo(set.getKey());
    }
    return events;
  }

  private void pollUntil(int count) throws Exception {
    Wait.until(
        count + " events are polled",
        PATIENCE,
        () -> {
          for (JsonNode event : poll("{\"maxEvents\":1}")) {
            String jti = event.get("jti").asText();
            assertThat(polled.put(jti, event)).as("an acknowledged event comes again").isNull();
            assertThat(poll("{\"maxEvents\":0,\"ack\":[\"" + jti + "\"]}")).isEmpty();
          }
          return polled.size() >= count;
        });
  }
}
