package io.fenceline.raft;

import static io.fenceline.raft.TestCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.LeaseTerms;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.Latency;
import io.fenceline.raft.TestCluster.Node;
import io.fenceline.raft.transport.AdaptiveTimeout;
import io.fenceline.raft.transport.RoundTrip;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowNetworkTest {
  @TempDir Path root;

  /** No round trip is within the usual election timeout, so with that nobody could stay leader. */
  @Test
  void theLogReplacesItsLeaderAndCommitsOnASlowNetwork() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      List<String> accepted = new ArrayList<>(cluster.commit(1));
      Node old = cluster.leader();
      cluster.slow(cluster.nodes, cluster.nodes, new Latency(205, 215, 0));
      cluster.isolate(old);

      accepted.addAll(cluster.commitAmong(cluster.others(old), 5));

      cluster.assertAgree(cluster.others(old), accepted);
    }
  }

  @Test
  void theLargerOfTwoSitesServesThroughASplitThatTakesTheLeaderAway() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 5, 0).start()) {
      Node old = cluster.leader();
      List<Node> two = List.of(old, cluster.others(old).getFirst());
      List<Node> three = cluster.others(old, two.getLast());
      cluster.slow(two, three, new Latency(20, 20, 0));
      List<String> accepted = new ArrayList<>(cluster.commit(10));

      two.forEach(near -> three.forEach(far -> cluster.cut(near, far)));
      CompletableFuture<Void> stranded = old.propose("stranded".getBytes(UTF_8));
      accepted.addAll(cluster.commitAmong(three, 10));

      cluster.assertAgree(three, accepted);
      await().until(() -> two.stream().allMatch(node -> node.log.leader().isEmpty()));
      await().until(stranded::isCompletedExceptionally);
      cluster.heal();
      cluster.assertAgree(cluster.nodes, accepted);
      assertThat(old.replica.texts()).doesNotContain("stranded");
    }
  }

  /** It takes three times what one connection carries, in bytes that do not compress. */
  @Test
  void theLogKeepsUpWithAStormOnALongLossyPath() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      cluster.slow(cluster.nodes, cluster.nodes, new Latency(60, 180, 0.03));
      for (Node one : cluster.nodes) {
        cluster.others(one).forEach(other -> cluster.proxy(one, other).limit(27_000));
      }
      cluster.commit(1);
      Node leader = cluster.leader();
      Random noise = new Random(1);
      List<String> texts = new ArrayList<>();
      List<CompletableFuture<Void>> commits = new ArrayList<>();
      long startNanos = System.nanoTime();
      for (int i = 0; i < 1_200; i++) {
        NANOSECONDS.sleep(startNanos + MILLISECONDS.toNanos(10L * i) - System.nanoTime());
        byte[] entry = new byte[820];
        noise.nextBytes(entry);
        texts.add("storm-" + i);
        ByteBuffer.wrap(entry).put(texts.getLast().getBytes(UTF_8)).put((byte) 0);
        commits.add(leader.propose(entry));
      }

      assertThat(CompletableFuture.allOf(commits.toArray(CompletableFuture<?>[]::new)))
          .succeedsWithin(Duration.ofMillis(LeaseTerms.MAX_LEASE_MILLIS));
      cluster.assertAgree(cluster.nodes, texts);
    }
  }

  /** One connection needs 30 s for the message. */
  @Test
  void aBacklogFromBeforeTheSpareConnectionsOpenedIsSpreadOverThem() throws Exception {
    assertLargeMessagesArrive(1, 60, proxy -> proxy.limit(200_000));
  }

  /** At a piece for each round trip, the second message would take 32 s. */
  @Test
  void aPathThatAdmitsOnlyOneSpareConnectionIsNotThrottled() throws Exception {
    assertLargeMessagesArrive(2, 250, proxy -> proxy.admitOnly(1));
  }

  @Test
  void messagesKeepTheirOrderWhileAPathTurnsSlowAndGoodAgain() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node from = cluster.others(cluster.leader()).getFirst();
      Node to = cluster.others(cluster.leader()).getLast();
      connect(from, to);
      List<String> sent = new ArrayList<>();
      for (Latency lag : List.of(Latency.NONE, new Latency(25, 90, 0), Latency.NONE)) {
        cluster.slow(List.of(from), List.of(to), lag);
        for (int i = 0; i < (lag.equals(Latency.NONE) ? 100 : 400); i++) {
          String text = ("message " + sent.size()).repeat(1 + i * i % 400);
          sent.add(from.name + ":" + text);
          from.log.send(to.name, text.getBytes(UTF_8));
          Thread.sleep(10);
        }
      }

      await().until(() -> to.replica.messages.contains(sent.getLast()));
      assertThat(to.replica.messages).filteredOn(text -> text.contains("message")).isEqualTo(sent);
    }
  }

  @Test
  void onlyASlowMajorityDelaysAnElection() {
    assertThat(extraMillis(1, 1, 1, 1)).isZero();
    assertThat(extraMillis(1, 40, 40, 40)).isZero();
    assertThat(extraMillis(1, 1, 900, 900)).isZero();
    assertThat(extraMillis(1, 300, 300, 900)).isBetween(450, 500);
  }

  @Test
  void oneLongPauseIsSoonForgotten() {
    RoundTrip roundTrip = steady(RoundTrip.UNKNOWN, 1, 100).with(MILLISECONDS.toNanos(60_000));

    assertThat(steady(roundTrip, 1, 25).longMillis()).isLessThan(60);
  }

  /** The first message is what opens the spare connections. */
  private void assertLargeMessagesArrive(int count, int oneWayMillis, Consumer<FaultProxy> fault)
      throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3, 0).start()) {
      Node from = cluster.others(cluster.leader()).getFirst();
      Node to = cluster.others(cluster.leader()).getLast();
      connect(from, to);
      cluster.slow(List.of(from), List.of(to), new Latency(oneWayMillis, oneWayMillis, 0));
      fault.accept(cluster.proxy(from, to));
      for (int i = 0; i < count; i++) {
        // Time for the probes to show that the path is slow, or for a spare to open.
        Thread.sleep(3_000);
        byte[] noise = new byte[6_000_000];
        new Random(i + 1).nextBytes(noise);
        String backlog = Base64.getEncoder().encodeToString(noise);

        from.log.send(to.name, backlog.getBytes(UTF_8));

        await()
            .atMost(Duration.ofSeconds(25))
            .until(() -> to.replica.messages.contains(from.name + ":" + backlog));
      }
    }
  }

  private static void connect(Node from, Node to) {
    await()
        .until(() -> {
          from.log.send(to.name, new byte[0]);
          return !to.replica.messages.isEmpty();
        });
  }

  private static int extraMillis(int... roundTripMillis) {
    AdaptiveTimeout timeout = new AdaptiveTimeout();
    timeout.adjust(
        IntStream.of(roundTripMillis)
            .mapToObj(each -> steady(RoundTrip.UNKNOWN, each, 100))
            .toList(),
        roundTripMillis.length + 1);
    return timeout.extraMillis();
  }

  private static RoundTrip steady(RoundTrip from, int millis, int samples) {
    RoundTrip roundTrip = from;
    for (int i = 0; i < samples; i++) {
      roundTrip = roundTrip.with(MILLISECONDS.toNanos(millis));
    }
    return roundTrip;
  }
}
