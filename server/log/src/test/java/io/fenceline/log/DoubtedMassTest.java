package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.CellValues;
import io.fenceline.protocol.pb.Feed;
import io.fenceline.protocol.pb.FromAgent;
import io.fenceline.protocol.pb.GrantRequest;
import io.fenceline.protocol.pb.Join;
import io.fenceline.protocol.pb.LiftRequest;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Renew;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Subscribe;
import io.fenceline.protocol.pb.Target;
import io.fenceline.protocol.pb.ToAgent;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clocks step ahead of a mass of ends, all of which are five hours away. */
class DoubtedMassTest extends OnOneNode {
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final int MASS = 10_000;
  private static final int LAST = MASS - 1;

  @BeforeEach
  @Override
  void start() throws IOException {
    node = new OneNode(directory.resolve("live"), 1 << 19);
    node.elect();
  }

  @Test
  void aLeaseWaitsUntilTheMassIsHeldAtTheHostButNotForItsHolds() {
    grantMass(200_000);
    OneNode.Agent agent = node.connect("host", 1, 1);
    agent.say(FromAgent.newBuilder().setJoin(Join.getDefaultInstance()));
    agent.say(FromAgent.newBuilder().setSubscribe(Subscribe.getDefaultInstance()));
    stepAheadUntilHeld(0);

    for (int request = 1; request <= 3; request++) {
      agent.say(FromAgent.newBuilder().setRenew(Renew.newBuilder().setRequest(request)));
      node.pass(5);
    }

    node.pass(1_000);

    List<Long> leases = agent.heard(ToAgent::hasLease, each -> each.getLease().getPosition());
    assertThat(leases).as("leases").isNotEmpty();
    assertThat(leases.getFirst()).as("the holds before the first lease").isLessThan(10_000);
    assertThat(cellsAt(agent, leases.getFirst()).values())
        .hasSize(200_000)
        .allMatch(CellValues::isHeld);
  }

  /** The app of the mass is revoked, and so many live ends come after it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5_000})
  void endsOfEndedGrantsHoldUpNoAnnouncement(int live) throws IOException {
    grantMass(200_000);
    if (live > 0) {
      GrantRequest.Builder request = GrantRequest.newBuilder();
      IntStream.range(0, live)
          .mapToObj(each -> OneNode.target("p" + each, "live", "s"))
          .forEach(
              each -> request.addItemsBuilder().setTarget(each).setEndsMicros(5 * HOUR_MICROS));
      node.ask(Request.newBuilder().setGrant(request).build());
    }
    node.revoke(OneNode.target("", "a", ""));

    node.wallErrorMicros = 10 * HOUR_MICROS;

    assertThat(node.entriesUntilFed(5 * HOUR_MICROS)).as("entries before a renewal").isLessThan(4);
    assertThat(IntStream.range(200_000, 200_000 + live).map(node.ledger.cells()::get).boxed())
        .filteredOn(CellValues::isHeld)
        .hasSize(live);
    node.pass(5_000);
    assertThat(node.ledger.holds().count()).isEqualTo(live);
    assertThat(node.ledger.doubtedEnds().count()).isEqualTo(live);
    node.wallErrorMicros = 0;
    node.pass(5_000);
    assertNothingIsHeld();
    assertThat(node.ledger.revokeCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachEndGetsOneHoldWhichIsClosedByTheTrueTime(boolean hadCome) {
    announceMass();

    node.wallErrorMicros = hadCome ? node.wallErrorMicros : 0;
    node.pass(5_000);
    if (hadCome) {
      assertThat(node.confirmTime(node.wallMicros()).getDone()).isTrue();
      node.pass(2_000);
    }

    assertThat(node.ledger.position()).isEqualTo(2 * MASS);
    assertThat(node.ledger.revokeCount()).isEqualTo(hadCome ? MASS : 0);
    assertNothingIsHeld();
    node.skip(Duration.ofHours(6));
    node.pass(2_000);
    assertThat(node.ledger.revokeCount()).isEqualTo(MASS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"s", ""})
  void theLiftOfAnotherHoldFreesNoAnnouncedGrant(String scope) {
    announceMass();

    Target target = OneNode.target("p" + LAST, "a", scope);
    long id = node.ask(HoldsTest.holding("case", target).build()).getFirstPosition();
    node.ask(Request.newBuilder().setLift(LiftRequest.newBuilder().addHolds(id)).build());

    assertThat(node.ledger.holds().count()).isLessThan(LAST);
    assertThat(node.ledger.cells().get(LAST)).isEqualTo(CellValues.held(0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"p" + LAST, ""})
  void anAnnouncedGrantThatIsRevokedWorksOnceItIsGrantedAnew(String patient) {
    announceMass();

    node.revoke(OneNode.target(patient, "a", ""));
    assertThat(node.ledger.holds().count()).isLessThan(LAST);
    node.wallErrorMicros = 0;
    node.pass(5_000);

    assertThat(node.grant(ofMass(LAST), 1).getTicket()).isNotEmpty();
    assertNothingIsHeld();
  }

  @Test
  void noAnswerShowsAnAnnouncedGrantWithoutAHold() {
    node.grant(LABS, 0);
    announceMass();
    Request.Builder lookup = Request.newBuilder();
    lookup.getLookupBuilder().addTargets(ofMass(LAST));
    Request list = Request.newBuilder().setList(OneNode.target("p" + LAST, "", "")).build();

    assertThat(
            List.of(
                node.ledger.read(lookup.build()),
                node.ledger.read(list),
                node.ask(OneNode.granting(ofMass(LAST), 0))))
        .allMatch(answer -> answer.getRejection().getKind() == Rejection.Kind.KIND_OVERLOADED);
    assertThat(node.grant(LABS, 0).getTicket()).as("a bystander").isNotEmpty();
    node.pass(2_000);
    assertThat(node.ledger.read(lookup.build()).getGrants(0).getHold()).isPositive();
  }

  @Test
  void aNodeThatLoadsASnapshotGoesOnWithTheHolds() throws IOException {
    announceMass();
    node.checkpoint(directory.resolve("next"));
    try (OneNode earlier = node) {
      node = new OneNode(directory.resolve("next"));
      node.continueAfter(earlier);
    }
    assertThat(CellValues.isHeld(node.ledger.cells().get(LAST))).isTrue();
    node.wallErrorMicros = 10 * HOUR_MICROS;

    node.elect();
    node.pass(3_000);

    assertThat(node.ledger.holds().count()).isEqualTo(MASS);
    assertThat(node.ledger.doubtedEnds().count()).isEqualTo(MASS);
  }

  private void announceMass() {
    grantMass(MASS);
    stepAheadUntilHeld(node.ledger.grantCount() - 1);
    assertThat(node.ledger.doubtedEnds().count()).isEqualTo(MASS);
    assertThat(node.ledger.holds().count()).as("the holds that are made").isLessThan(MASS / 2);
  }

  private void stepAheadUntilHeld(int grant) {
    node.wallErrorMicros = 10 * HOUR_MICROS;
    for (int i = 0; i < 2_000 && !CellValues.isHeld(node.ledger.cells().get(grant)); i++) {
      node.pass(1);
    }
  }

  private void assertNothingIsHeld() {
    assertThat(node.ledger.holds().count()).isZero();
    assertThat(node.ledger.doubtedEnds().count()).isZero();
    assertThat(IntStream.range(0, node.ledger.grantCount()).map(node.ledger.cells()::get))
        .noneMatch(CellValues::isHeld);
  }

  private static Map<Integer, Integer> cellsAt(OneNode.Agent agent, long position) {
    Map<Integer, Integer> cells = new HashMap<>();
    for (Feed feed : agent.heard(ToAgent::hasFeed, ToAgent::getFeed)) {
      for (int i = 0; i < feed.getCellsCount(); i++) {
        if (feed.getCells(i) >= 0 && feed.getAfter() + feed.getOffsets(i) <= position) {
          cells.merge(feed.getCells(i), feed.getEpochs(i), CellValues::later);
        }
      }
    }
    return cells;
  }

  private static Target ofMass(int i) {
    return OneNode.target("p" + i, "a", "s");
  }

  private void grantMass(int grants) {
    for (int first = 0; first < grants; first += 5_000) {
      GrantRequest.Builder request = GrantRequest.newBuilder();
      for (int i = first; i < first + 5_000; i++) {
        request.addItemsBuilder().setTarget(ofMass(i)).setEndsMicros(5 * HOUR_MICROS);
      }
      node.ask(Request.newBuilder().setGrant(request).build());
    }
  }
}
