package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Grant;
import io.fenceline.client.Granted;
import io.fenceline.client.HeldBy;
import io.fenceline.client.Hold;
import io.fenceline.client.Problem.Kind;
import io.fenceline.client.Search;
import io.fenceline.client.Targets;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Who may hold and lift, what a repeat does, and that no reader takes a hold for a revoke. */
class HoldCallsTest extends OnThreeNodes {
  @Test
  void aLiftNeedsTheRoleThatPlacedTheHold() throws Exception {
    FencelineClient portal = cluster.client(cluster.profile("portal", Role.REVOKE));
    refused(portal.hold(Targets.app("diary"), "roles", "why"), Kind.FORBIDDEN);
    refused(portal.revokeAndBar("diary", "roles", "why", "key"), Kind.FORBIDDEN);
    long own = await(portal.hold(Targets.patient("ann"), "roles", "why")).id();
    long admins = await(client.hold(Targets.patient("ann"), "roles", "why")).id();

    refused(portal.lift(admins, ""), Kind.FORBIDDEN);
    refused(portal.revokeHeld(admins, ""), Kind.FORBIDDEN);
    await(portal.lift(own, ""));

    assertThat(open("roles")).containsExactly(admins);
    await(client.lift(admins, ""));
    // Another's receipt would name the patient.
    refused(portal.lift(admins, ""), Kind.FORBIDDEN);
  }

  @Test
  void aRepeatChangesNothingAndNeverPassesForWhatWasNotDone() {
    Target bo = Targets.patient("bo");
    Receipt first = await(client.hold(bo, "repeats", "why", "first"));
    assertThat(await(client.hold(bo, "repeats", "why", "first"))).isEqualTo(first);
    refused(client.revoke(bo, "first", "repeats").complete(), Kind.KEY_REUSED);
    Receipt lift = await(client.lift(first.id(), ""));
    long second = await(client.hold(bo, "repeats", "why")).id();

    assertThat(await(client.lift(first.id(), ""))).isEqualTo(lift);
    refused(client.hold(bo, "repeats", "why", "first"), Kind.NOT_DONE);
    refused(client.revokeHeld(first.id(), ""), Kind.NOT_DONE);
    refused(client.lift(lift.id(), ""), Kind.INVALID);
    assertThat(open("repeats")).containsExactly(second);

    Receipt revoke = await(client.revokeHeld(second, ""));
    assertThat(await(client.revokeHeld(second, ""))).isEqualTo(revoke);
    refused(client.lift(second, ""), Kind.NOT_DONE);
  }

  @Test
  void aMalformedTargetHoldsNothing() {
    for (String target :
        List.of(
            "",
            "'app':'a','scope':'s',",
            "'patient':'p','scope':'s',",
            "'patient':'','app':'a',")) {
      assertThat(http.post("/v1/holds", "{" + target + "'case':'bad','reason':'r'}").status())
          .as(target)
          .isEqualTo(400);
    }
    assertThat(open("bad")).isEmpty();
  }

  @Test
  void noQuestionAboutRevokesIsAnsweredWithAHold() {
    Grant grant = Grant.of("cy", "steps", "labs");
    await(client.grant(grant));
    long revoke = client.revoke(grant.target(), "cy", "mixed").await().id();
    await(client.grant(new Grant(grant.target(), 1)));
    long hold = await(client.hold(Targets.app("steps"), "mixed", "why")).id();
    var history = http.post("/v1/grants/history", "{'patient':'cy'}").json();
    assertThat(history.at("/grants/0/hold/id").asLong()).isEqualTo(hold);
    assertThat(history.at("/grants/0/ended_by")).hasToString("[" + revoke + "]");
    assertThat(
            http.post("/v1/grants/list", "{'patient':'cy'}")
                .json()
                .at("/grants/0/hold/case")
                .asText())
        .isEqualTo("mixed");
    long lift = await(client.lift(hold, "")).id();

    for (Search search :
        List.of(
            Search.of(grant.target()),
            Search.of(Targets.patient("cy")),
            Search.ALL.withCase("mixed"))) {
      assertThat(await(client.search(search)).receipts()).map(Receipt::id).containsExactly(revoke);
      assertThat(await(client.search(search.includingHolds())).receipts())
          .map(Receipt::id)
          .containsExactly(revoke, hold, lift);
    }
    assertThat(http.post("/v1/cases/summary", "{'case':'mixed'}").json().get("revokes").asInt())
        .isOne();
  }

  @Test
  void aBarRefusesGrantsByItsCaseUntilItIsLifted() {
    long bar = await(client.revokeAndBar("breached", "bars", "leak", "bar")).id();
    Target target = Targets.grant("di", "breached", "labs");
    Grant grant = new Grant(target, await(client.lookUp(target)).epoch());

    refused(client.grant(grant), Kind.HELD);
    refused(client.grant(grant.until(Instant.now().plusSeconds(3_600))), Kind.HELD);
    Granted batch = await(client.grantBatch(List.of(grant, Grant.of("di", "other", "labs")), true));
    assertThat(batch.granted()).isOne();
    assertThat(batch.conflicts())
        .containsExactly(new Granted.Conflict(0, grant.epoch(), new HeldBy(bar, "bars")));

    await(client.lift(bar, ""));
    refused(client.revokeAndBar("breached", "bars", "leak", "bar"), Kind.NOT_DONE);
    assertThat(await(client.grant(grant))).isNotEmpty();
  }

  private static List<Long> open(String caseReference) {
    return await(client.holds(0, caseReference)).holds().stream().map(Hold::id).toList();
  }

  private static void refused(CompletableFuture<?> call, Kind kind) {
    assertThatThrownBy(() -> await(call))
        .isInstanceOfSatisfying(
            FencelineException.class,
            e -> assertThat(e.problem().type()).as(e.getMessage()).isEqualTo(kind.type()));
  }
}
