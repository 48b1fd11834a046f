package io.fenceline.log.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.Framing;
import io.fenceline.protocol.pb.FeedAdvice;
import io.fenceline.protocol.pb.ToAgent;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedAdviserTest {
  private static final long MICROS = 1_000;
  private static final long MILLIS = 1_000_000;
  private static final List<String> FOLLOWERS = List.of("n2", "n3", "n4", "n5");

  private final FanOutProbe probe = new FanOutProbe(7, 0);
  private final FeedAdviser adviser =
      new FeedAdviser("n1", probe, new GatherMeters("n1", new SimpleMeterRegistry(), 0), 0);
  private final Map<String, String> sites =
      new TreeMap<>(Map.of("n1", "", "n2", "", "n3", "", "n4", "", "n5", ""));
  private final SplittableRandom random = new SplittableRandom(1);
  private FeedAdvice advice = FeedAdvice.getDefaultInstance();
  private long nanos;
  private long position;

  @Test
  void aFollowerThatRunsHalfOfTheTimeLosesItsHostsUntilItHasBeenWellForAWhile() {
    ToLongFunction<String> starved =
        node ->
            MILLIS + (node.equals("n3") && random.nextBoolean() ? random.nextLong(10 * MILLIS) : 0);
    for (int second = 0; second < 60; second++) {
      marks(40, starved);
      assertThat(advice.getSlowList()).containsExactly("n3");
    }
    marks(4 * 40, _ -> MILLIS);
    assertThat(advice.getSlowList()).containsExactly("n3");
    marks(4 * 40, _ -> MILLIS);
    assertThat(advice.getSlowList()).isEmpty();
  }

  @Test
  void aSlowFollowerIsNobodysParentWhileTwoOthersAreLeft() {
    marks(40, node -> node.equals("n3") ? 5 * MILLIS : MILLIS);
    assertThat(random.longs(1_000))
        .allMatch(each -> placement().roleOf("n3", each, "", 16) == Placement.Role.NONE);
  }

  @Test
  void onePauseOrSlownessEverywhereMovesNoHost() {
    marks(100, _ -> MILLIS);
    marks(1, node -> node.equals("n3") ? 50 * MILLIS : MILLIS);
    assertThat(advice.getSlowList()).isEmpty();
    marks(200, _ -> random.nextLong(20 * MILLIS));
    assertThat(advice.getSlowList()).isEmpty();
  }

  @Test
  void aVerdictDoesNotOutlastItsStorm() {
    marks(100, node -> node.equals("n3") ? 8 * MILLIS : MILLIS);
    nanos += 10_000 * MILLIS;
    advice = adviser.advise(placement(), nanos);
    marks(1, _ -> MILLIS);
    assertThat(advice.getSlowList()).isEmpty();
  }

  @Test
  void halfOfTheFollowersAlwaysFeed() {
    marks(100, node -> (1 + 2L * FOLLOWERS.indexOf(node)) * MILLIS);
    assertThat(advice.getSlowList()).containsExactly("n4", "n5");
  }

  @Test
  void aFollowerIsComparedOnlyWithThoseOfItsSite() {
    sites.putAll(
        Map.of("n1", "east", "n2", "central", "n3", "west", "n4", "east", "n5", "central"));
    Map<String, Long> millis = Map.of("n2", 25L, "n3", 70L, "n4", 1L, "n5", 25L);
    ToLongFunction<String> distance = node -> millis.getOrDefault(node, 0L) * MILLIS;
    timeRoundTrips(distance);
    marks(100, distance);
    assertThat(advice.getSlowList()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "200, 10, true",
    "200, 50, false",
    "2500, 10, false",
    "2500, 50, false",
    "29000, 50, true"
  })
  void theLeaderFeedsTwoHundredHostsIfItAndItsLinkAreQuickOrTheDetourIsLong(
      long roundTripMicros, long microsPerHost, boolean feeds) {
    timeRoundTrips(_ -> roundTripMicros * MICROS);
    List<ToAgent> asked = new ArrayList<>();
    Set<AgentConnection> hosts = new HashSet<>();
    IntStream.range(0, 200).forEach(i -> hosts.add(new Recording("h" + i, asked::addAll)));
    for (int train = 0; train < 3; train++) {
      nanos += 1_000 * MILLIS;
      asked.clear();
      probe.step(hosts, nanos);
      for (int i = 0; i < asked.size(); i++) {
        long tookNanos = (roundTripMicros + i * microsPerHost) * MICROS;
        assertThat(probe.answered(asked.get(i).getClockQuestion(), nanos + tookNanos)).isTrue();
      }
    }
    advice = adviser.advise(placement(), nanos);

    assertThat(placement().leaderShare(false, true) >= 200).isEqualTo(feeds);
    assertThat(placement().leaderShare(false, false)).as("without a lease").isEqualTo(16);
  }

  private void timeRoundTrips(ToLongFunction<String> tookNanos) {
    for (int i = 0; i < 25; i++) {
      FOLLOWERS.forEach(node -> adviser.timed(node, tookNanos.applyAsLong(node)));
    }
  }

  /** Forty of them make a second. */
  private void marks(int count, ToLongFunction<String> tookNanos) {
    for (int i = 0; i < count; i++) {
      nanos += 25 * MILLIS;
      adviser.marked(++position, nanos);
      FOLLOWERS.forEach(
          node -> adviser.reached(node, position, nanos + tookNanos.applyAsLong(node)));
      advice = adviser.advise(placement(), nanos);
    }
  }

  private Placement placement() {
    return new Placement("n1", sites, 200, advice);
  }

  private record Recording(String host, Consumer<List<ToAgent>> heard) implements AgentConnection {
    @Override
    public String credential() {
      return host;
    }

    @Override
    public void send(byte[] frames) {
      heard.accept(Framing.unframe(frames, ToAgent.parser()));
    }

    @Override
    public boolean writable() {
      return true;
    }

    @Override
    public void close() {}
  }
}
