package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.GrantState;
import io.fenceline.client.GroupReplies;
import io.fenceline.client.Targets;
import io.fenceline.log.Service;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.GrantRequest;
import io.fenceline.protocol.pb.Request;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Single grants and lookups that share a line, on real nodes. */
@Timeout(180)
class GrantGroupsTest extends OnThreeNodes {
  private static final Instant LATER = Instant.parse("2040-01-01T00:00:00Z");
  private static final Instant PASSED = Instant.parse("2001-01-01T00:00:00Z");
  private static final int CASES = 9;

  @Test
  void eachIsAnsweredAsItWouldBeAlone() {
    List<String> alone = new ArrayList<>();
    for (Grant grant : prepare("alone", IntStream.range(0, CASES).toArray())) {
      alone.add(
          outcome(client.grantState(grant)) + ", then " + outcome(client.lookUp(grant.target())));
    }
    assertThat(alone).doesNotHaveDuplicates();
    // The last case refuses its whole group, so most groups must be without it.
    int[] cases =
        new Random(1).ints(2_000, 0, 200).map(n -> n == 0 ? CASES - 1 : n % (CASES - 1)).toArray();
    List<Grant> grants = prepare("joined", cases);
    long before = linesAnswered();

    List<String> granted =
        grants.stream().map(client::grantState).toList().stream()
            .map(GrantGroupsTest::outcome)
            .toList();
    var found = grants.stream().map(Grant::target).map(client::lookUp).toList();

    for (int i = 0; i < cases.length; i++) {
      assertThat(granted.get(i) + ", then " + outcome(found.get(i))).isEqualTo(alone.get(cases[i]));
    }
    assertThat(linesAnswered() - before).isBetween(1L, (long) cases.length);
  }

  @Test
  void aLateCopyOfAGroupUndoesNothingWhetherItIsALineOrABatch() {
    Target target = Targets.grant("late", "a", "s");
    String group =
        "{'grants':[{'patient':'late','app':'a','scope':'s','ends':'%s'}]}".formatted(LATER);
    assertThat(line("grants k1 " + group)).startsWith("1 done ");
    Instant extended = LATER.plusSeconds(60);
    await(client.grant(new Grant(target, 0).until(extended).extending(LATER)));

    assertThat(line("grants k1 " + group)).startsWith("1 done ");
    assertThat(http.post("/v1/grants/batch?tickets=true", group, "idempotency-key", "k1").status())
        .isEqualTo(200);

    assertThat(await(client.lookUp(target)).ends()).isEqualTo(extended);
  }

  @Test
  void aRefusedGrantHasItsPlaceAndItsReason() {
    String reply =
        line(
            "grants k2 {'grants':[{'patient':'x','app':'a','scope':'s'},{'patient':'y','app':'a','scope':'s','epoch':4}]}");

    var grants =
        ApiProtocol.decode(reply.split(" ", 3)[2].getBytes(UTF_8), GroupReplies.Grants.class);

    assertThat(grants.tickets().getFirst()).isNotNull();
    assertThat(grants.refused())
        .singleElement()
        .satisfies(refused -> {
          assertThat(refused.index()).isEqualTo(1);
          assertThat(refused.problem().epoch()).isZero();
        });
  }

  @Test
  void aGroupIsNoBatch() {
    String items =
        Collections.nCopies(ApiProtocol.MAX_GROUP + 1, "{'patient':'p','app':'a','scope':'s'}")
            .stream()
            .collect(joining(",", "{'grants':[", "]}"));

    assertThat(List.of(line("grants k3 " + items), line("lookups " + items)))
        .allSatisfy(reply -> assertThat(reply).startsWith("1 problem ").contains("1 to 64"));
  }

  @Test
  void theLogSaysWhetherAPassedEndHasALiveGrantToEnd() throws Exception {
    await(client.grant(Grant.of("live", "a", "s")));
    GrantRequest.Builder late = GrantRequest.newBuilder();
    for (String patient : List.of("live", "never")) {
      late.addItemsBuilder()
          .setEndsMicros(ApiProtocol.endMicros(PASSED.toString()))
          .getTargetBuilder()
          .setPatient(patient)
          .setApp("a")
          .setScope("s");
    }
    Token token = cluster.files.issueToken("portal", Set.of(Role.GRANT));
    Service log = cluster.servers.get(cluster.follower()).service();

    Answer answer =
        log.submit(Request.newBuilder().setGrant(late).build(), token.asCaller()).join();

    assertThat(answer.getGrantsList().stream().map(state -> state.getNotLive()))
        .containsExactly(false, true);
  }

  private static String line(String call) {
    return http.post("/v1/calls", "1 " + call + "\n").raw().body();
  }

  /** A grant for each case, whose target has been brought to the state that the case needs. */
  private static List<Grant> prepare(String prefix, int[] cases) {
    List<Grant> grants = new ArrayList<>();
    List<Grant> live = new ArrayList<>();
    List<Target> revoked = new ArrayList<>();
    for (int i = 0; i < cases.length; i++) {
      Grant plain = Grant.of(prefix + i, "a", "s");
      if (cases[i] >= 3 && cases[i] <= 6) {
        live.add(plain.until(LATER));
      }
      if (cases[i] == 3 || cases[i] == 4) {
        revoked.add(plain.target());
      }
      grants.add(
          switch (cases[i]) {
            case 0, 3 -> plain;
            case 1 -> plain.until(LATER);
            case 2, 5 -> plain.until(PASSED);
            case 4, 7 -> new Grant(plain.target(), 1);
            case 6 -> plain.until(LATER.plusSeconds(60)).extending(LATER);
            default -> Grant.of(prefix + i + " ", "a", "s");
          });
    }
    await(client.grantBatch(live, false));
    client.revokeBatch(revoked).await();
    return grants;
  }

  private static String outcome(CompletableFuture<GrantState> answer) {
    try {
      GrantState state = await(answer);
      return "epoch %d, live %b, until %s"
          .formatted(state.epoch(), state.ticket() != null, state.ends());
    } catch (FencelineException refusal) {
      return refusal.problem().toString();
    }
  }

  private static long linesAnswered() {
    return cluster.servers.keySet().stream()
        .flatMap(node -> await(client.metrics(node)).lines())
        .filter(line -> line.matches(".*endpoint=\"POST /v1/(grants|lookups)\".*"))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }
}
