package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Target;
import io.fenceline.sim.Receipts.Receipt;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An agent may not know which revoke made its open work stale. No other receipt names the work. */
class CatchUpWorkTest {
  private static final long FOR_GOOD = 1_000 * SECONDS;

  private final Scene scene = new Scene(1, 2, 2, SECONDS);

  @AfterEach
  void nothingLandedLate() {
    scene.world.judge.safety();
  }

  @Test
  void afterAPackedFeed() {
    List<Target> others = grantMany();
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 3 * SECONDS);
    scene.world.network.isolate(List.of(scene.host.machine), 2 * SECONDS);
    scene.world.client.revoke(others);
    scene.time.pass(100 * MILLIS);

    assertThatWorkIsNamedOnlyIn(scene.revoke(Scene.GRANT));
  }

  @Test
  void afterARestart() {
    scene.grant(Scene.OTHER);
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 2 * SECONDS);
    Receipt own = scene.revoke(Scene.GRANT);
    scene.time.pass(50 * MILLIS);
    scene.host.restartAgentAfter(100 * MILLIS);
    scene.revoke(Scene.OTHER);

    assertThatWorkIsNamedOnlyIn(own);
  }

  @Test
  void norIfTheHostIsThenLostAndFencedByItsLease() {
    scene.grant(Scene.OTHER);
    scene.attempt(scene.worker, scene.job, Effect.Kind.STUBBORN, 3 * SECONDS);
    Receipt own = scene.revoke(Scene.GRANT);
    scene.time.pass(50 * MILLIS);
    scene.host.restartAgentAfter(100 * MILLIS);
    scene.revoke(Scene.OTHER);
    scene.time.pass(SECONDS);
    scene.world.network.isolate(List.of(scene.host.machine), FOR_GOOD);

    assertThatWorkIsNamedOnlyIn(own);
  }

  private List<Target> grantMany() {
    List<Target> targets =
        IntStream.range(0, 200).mapToObj(i -> Client.target("p" + i, "app", "read")).toList();
    targets.forEach(scene.world.client::grant);
    scene.time.pass(SECONDS);
    return targets;
  }

  private void assertThatWorkIsNamedOnlyIn(Receipt own) {
    scene.time.pass(6 * SECONDS);
    List<Receipt> naming =
        IntStream.rangeClosed(1, scene.world.receipts.count())
            .mapToObj(scene.world.receipts::get)
            .filter(each -> each.members.stream().anyMatch(m -> each.openWork(m).isPresent()))
            .toList();
    assertThat(naming.size()).as("receipts that name the work").isOne();
    assertThat(naming).containsExactly(own);
  }
}
