package io.fenceline.sim;

import static io.fenceline.sim.Timeline.MILLIS;
import static io.fenceline.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.LeaseTerms;
import io.fenceline.protocol.pb.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

/** Real agents behind twenty real feeders, in a storm. {@code -Dhosts=10000} widens the fleet. */
class WideStormTest {
  private static final int HOSTS = Integer.getInteger("hosts", 1_000);
  private static final int FEEDERS = 20;
  private static final int REVOKES = 40;
  private static final long SPACING_NANOS = 25 * MILLIS;

  private final Timeline time = new Timeline(1, null);
  private final World world =
      new World(
          time, new World.Shape(5, HOSTS, 1, LeaseTerms.DEFAULT, 1 << 16, 60 * SECONDS, FEEDERS));
  private final List<PeerMessage> sent = new ArrayList<>();

  @Test
  void theLeaderHearsOfFeedersAndOfTheOneHostThatStalls() {
    time.pass(3 * SECONDS);
    awaitTheEndOfMoves();
    // The nodes learn how long a receipt takes, and the backups rest from then on.
    storm();
    world.onPeerMessage = sent::add;
    storm();
    System.out.printf(
        "%d hosts, %d revokes: %d summaries, %d whole reports, %d batches of renewals%n",
        HOSTS,
        REVOKES,
        count(PeerMessage::getSummariesCount),
        reports(),
        count(PeerMessage::getRenewalsCount));
    assertThat(count(PeerMessage::getSummariesCount)).isBetween(FEEDERS, 3 * FEEDERS * REVOKES);
    assertThat(reports()).as("of one for each host in each round").isLessThan(FEEDERS);
    assertThat(count(PeerMessage::getFromAgentsCount)).isZero();

    sent.clear();
    world.hosts.getFirst().suspend(300 * MILLIS);
    storm();
    System.out.printf("with a host that stalls for 300 ms: %d whole reports%n", reports());
    assertThat(sent)
        .flatMap(PeerMessage::getSummariesList)
        .allMatch(each -> each.getExceptedCount() <= 1);
    assertThat(reports())
        .as("at most its own feeder's hosts are backed up")
        .isLessThan(3 * HOSTS / FEEDERS);
    world.judge.safety();
  }

  /** After a cold start feeders move to their nodes, and then hosts to their feeders. */
  private void awaitTheEndOfMoves() {
    AtomicBoolean moved = new AtomicBoolean(true);
    world.onSent = (_, message) -> moved.compareAndSet(false, message.hasRoster());
    while (moved.getAndSet(false)) {
      assertThat(time.now())
          .as("the time of the last move")
          .isLessThan((HOSTS > 1_000 ? 8 : 6) * SECONDS);
      time.pass(SECONDS);
    }
  }

  private void storm() {
    for (int i = 0; i < REVOKES; i++) {
      world.client.revoke(List.of(Client.target("patient" + time.now(), "app", "read")));
      time.pass(SPACING_NANOS);
    }
    time.pass(200 * MILLIS);
    assertThat(world.client.unanswered).isZero();
    assertThat(world.receipts.get(world.receipts.count()).complete()).isTrue();
  }

  private int reports() {
    return count(each -> each.getReportsCount() + each.getClean().getSendersCount());
  }

  private int count(ToIntFunction<PeerMessage> part) {
    return sent.stream().mapToInt(part).sum();
  }
}
