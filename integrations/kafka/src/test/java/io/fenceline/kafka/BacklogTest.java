package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.harness.KnownBug;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a partition's owner against a made-up broker and clock. */
class BacklogTest {
  private static final UUID PLACE = UUID.randomUUID();

  @Test
  void withNoFaultEachJobRunsOnceAndInItsKeysOrder() {
    for (int seed = 0; seed < 300; seed++) {
      assertThat(storm(seed, 0).runs).as("seed " + seed).containsOnly(1);
    }
  }

  @Test
  void crashesSeeksAndLateCommitsLoseNoJobAndKeepEachKeysOrder() {
    for (int seed = 0; seed < 1_500; seed++) {
      assertThat(storm(seed, 1 + seed % 20).runs).as("seed " + seed).doesNotContain(0);
    }
  }

  /** Every tenth job is held. Each key has one grant, of one of ten apps or all of the same. */
  @ParameterizedTest
  @CsvSource({"2000, 1, 0", "10000, 1, 1", "50000, 1, 15", "100000, 10, 0"})
  void theNextOwnerRepeatsFewFinishedJobs(int keys, int apps, int mostPercent) {
    var owner = new Owner(1, 100_000, i -> Queued.of(i % keys, i % keys, i % apps));
    owner.pollSize = 1_000;
    owner.isHeld = ticket -> ticket.grant() % 10 == 0;
    owner.readToEnd();
    assertThat(IntStream.of(owner.runs).sum()).isEqualTo(90_000);
    assertThat(owner.committed.metadata().length()).isBetween(1, 4_096);

    owner.crash();
    owner.readToEnd();
    assertThat(IntStream.of(owner.runs).sum() - 90_000).isLessThanOrEqualTo(900 * mostPercent);
    owner.finish();
    assertThat(owner.runs).doesNotContain(0);
  }

  /** Each key has a finished job of the held app, then one of another app, and then a held one. */
  @Test
  void aRepeatedJobIsFollowedByTheRestOfItsKeyThroughFurtherCrashes() {
    for (int seed = 0; seed < 20; seed++) {
      var owner =
          new Owner(
              seed,
              1_201,
              i ->
                  Queued.of(
                      i < 300 || i == 1_200 ? -1 - i : i % 300, i / 300 % 3, i / 300 == 2 ? 1 : 0));
      owner.pollSize = 100;
      owner.isHeld = ticket -> ticket.grant() == 0;
      owner.readToEnd();
      owner.crash();
      owner.isHeld = seed % 2 == 0 ? owner.isHeld : ticket -> false;
      for (int poll = 0; poll < seed; poll++) {
        owner.poll();
      }
      owner.crash();
      owner.finish();
      assertThat(owner.runs[300]).isGreaterThan(1);
      assertOrder(seed, owner);
    }
  }

  /** An app is held while three bursts of its jobs are among those of other apps. */
  @ParameterizedTest
  @ValueSource(ints = {150, 900, 9_000})
  void eachNewOwnerReadsOnlyTheStretchesOfManyKeptKeys(int keys) {
    int burst = 2 * keys / 3;
    var owner =
        new Owner(
            1,
            90_000,
            i ->
                i % 30_000 < burst && i % 2 == 0
                    ? Queued.of(i, i % 4 / 2, 0)
                    : Queued.of(-1 - i % 5_000, 2, 1));
    owner.pollSize = 100;
    owner.isHeld = ticket -> ticket.app() == 0;
    owner.readToEnd();
    for (int takeover = 0; takeover < 2; takeover++) {
      assertThat(owner.committed.metadata()).hasSizeLessThan(3_900);
      owner.crash();
      owner.fetched = 0;
      owner.readToEnd();
      assertThat(owner.fetched).isBetween(3 * burst - 3, 3 * burst + 2_000);
      owner.commit(owner.log.size());
    }
    owner.finish();
    assertThat(owner.runs).containsOnly(1);
  }

  @Test
  @KnownBug(
      name = "new-owner-rereads-since-kept-job",
      failsWith = "the records that are read again")
  void evenIfHundredsOfThoseKeysHaveFinishedJobsInThatStretch() {
    var owner =
        new Owner(
            1,
            10_000,
            i -> Queued.of(i <= 600 ? i % 300 : -1, i == 0 || (i > 300 && i <= 600) ? 0 : 1, 0));
    owner.isHeld = ticket -> ticket.grant() == 0;
    owner.readToEnd();
    owner.crash();
    owner.fetched = 0;
    owner.readToEnd();
    assertThat(owner.fetched).as("the records that are read again").isLessThan(2_000);
  }

  /** Some keys have finished jobs of the held app, before their kept ones or with none. */
  @Test
  void skippingBetweenStretchesLosesNoJobAndKeepsEachKeysOrder() {
    int skips = 0;
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      int keys = 200 + random.nextInt(3_000);
      int apps = 1 + seed % 2;
      var owner =
          new Owner(
              seed,
              6_000,
              i -> {
                int grant = i % 1_000 < 150 && i < 5_000 ? random.nextInt(4) : 4;
                boolean isApart = grant == 4 && apps == 2;
                return Queued.of(
                    isApart ? -1 - random.nextInt(50) : random.nextInt(keys),
                    grant,
                    isApart ? 1 : 0);
              });
      BitSet held = BitSet.valueOf(new long[] {seed % 3 == 0 ? 7 : 15});
      owner.isHeld = ticket -> held.get(ticket.grant());
      owner.pollSize = 100;
      owner.faultPercent = seed % 5;
      for (int step = 0; step < 400; step++) {
        if (random.nextInt(150) == 0) {
          held.flip(random.nextInt(4));
        } else if (random.nextInt(80) == 0) {
          owner.crash();
        }
        long before = owner.position;
        boolean inherits = owner.backlog.isInheriting() && owner.backlog.lanes() > 100;
        owner.poll();
        skips += inherits && owner.position > before + 200 ? 1 : 0;
      }
      owner.finish();
      assertThat(owner.runs).as("seed " + seed).doesNotContain(0);
      assertOrder(seed, owner);
    }
    assertThat(skips).isGreaterThan(100);
  }

  /** It reads the stretches as apps, and writes them back without their last byte. */
  @Test
  void stretchesThatAnOlderOwnerHasPassedOnDoNotCount() {
    var owner = new Owner(1, 2_000, i -> Queued.of(i, i < 300 ? 0 : 1, i < 300 ? 0 : 1));
    owner.isHeld = ticket -> ticket.grant() == 0;
    owner.readToEnd();
    String[] fields = owner.committed.metadata().split(" ", -1);
    byte[] apps = BitSet.valueOf(Base64.getDecoder().decode(fields[6])).toByteArray();
    fields[6] = Base64.getEncoder().encodeToString(apps);
    owner.committed = new OffsetAndMetadata(0, String.join(" ", fields));
    owner.crash();
    owner.fetched = 0;
    owner.readToEnd();
    assertThat(owner.fetched).isEqualTo(2_000);
    owner.finish();
    assertThat(owner.runs).containsOnly(1);
  }

  @Test
  void aSummaryCountsOnlyWhereItWasWritten() {
    var owner = new Owner(1, 10, i -> Queued.of(i, i, 0));
    owner.isHeld = ticket -> ticket.grant() == 3;
    owner.readToEnd();
    String text = owner.committed.metadata();
    assertThat(KeptSummary.parse(new OffsetAndMetadata(3, text), PLACE, 10)).isNotNull();
    assertThat(KeptSummary.parse(new OffsetAndMetadata(3, text), UUID.randomUUID(), 10)).isNull();
    assertThat(KeptSummary.parse(new OffsetAndMetadata(2, text), PLACE, 10)).isNull();
    assertThat(KeptSummary.parse(new OffsetAndMetadata(3, text), PLACE, 9)).isNull();
    for (int length = 0; length < text.length(); length++) {
      assertThat(KeptSummary.parse(new OffsetAndMetadata(3, text.substring(0, length)), PLACE, 10))
          .isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Backlog.BEGINNING})
  void aNewOwnerThatSeeksToItsFirstKeptJobIsGivenAllBehindIt(long where) {
    var owner = new Owner(1, 10, i -> Queued.of(i, i, 0));
    owner.isHeld = ticket -> ticket.grant() == 0;
    owner.readToEnd();
    owner.crash();
    owner.backlog.ownerSeeks(where);
    owner.finish();
    assertThat(owner.runs).containsExactly(1, 2, 2, 2, 2, 2, 2, 2, 2, 2);
  }

  @Test
  void aLiftedJobDoesNotWaitForTheHoldOfALaterJobOfItsKey() {
    var owner = new Owner(1, 4, i -> Queued.of(0, i < 3 ? 0 : 2, 0));
    owner.isHeld = ticket -> true;
    owner.readToEnd();
    owner.isHeld = ticket -> ticket.grant() == 2;
    for (int poll = 0; poll < 50; poll++) {
      owner.poll();
    }
    assertThat(owner.runs).containsExactly(1, 1, 1, 0);
  }

  private static Owner storm(int seed, int faultPercent) {
    var random = new Random(seed);
    boolean isWide = seed % 50 == 0;
    int keys = isWide ? 1_000 : 1 + random.nextInt(12);
    var owner =
        new Owner(
            seed,
            isWide ? 2_000 : 150,
            i -> Queued.of(random.nextInt(keys), random.nextInt(6), random.nextInt(3)));
    owner.faultPercent = faultPercent;
    owner.refusalPercent = 3;
    owner.pollSize = isWide ? 200 : 12;
    BitSet held = new BitSet();
    owner.isHeld = ticket -> held.get(ticket.grant()) && ticket.app() < 2;
    for (int step = 0; step < 80; step++) {
      if (random.nextInt(3) == 0) {
        held.flip(random.nextInt(6));
      }
      owner.isFull = random.nextInt(10) == 0;
      owner.poll();
    }
    owner.finish();
    assertOrder(seed, owner);
    return owner;
  }

  private static void assertOrder(int seed, Owner owner) {
    Map<Long, Integer> before = new HashMap<>();
    for (int job = 0; job < owner.log.size(); job++) {
      Integer earlier = before.put(owner.log.get(job).lane(), job);
      if (earlier != null && owner.lastRuns[earlier] >= owner.lastRuns[job]) {
        throw new AssertionError("seed %d ran job %d after job %d".formatted(seed, earlier, job));
      }
    }
  }

  private record Queued(long lane, Ticket ticket, Header header) {
    static Queued of(int key, int grant, int app) {
      var ticket = new Ticket(1, grant, app, 0);
      return new Queued(
          QueuedJob.laneOf(US_ASCII.encode("key" + key)),
          ticket,
          new RecordHeader(Tickets.HEADER, ticket.toString().getBytes(US_ASCII)));
    }
  }

  private static final class Owner {
    final List<Queued> log;
    final int[] runs;
    final long[] lastRuns;
    OffsetAndMetadata committed = new OffsetAndMetadata(0);
    Predicate<Ticket> isHeld = ticket -> false;
    int faultPercent;
    int refusalPercent;
    int fetched;
    int pollSize = 12;
    boolean isFull;

    private final Random random;
    private final Queue<Long> lateCommits = new ArrayDeque<>();
    private Backlog backlog = new Backlog(0, false);
    private long position;
    private long nowNanos;

    Owner(int seed, int jobs, IntFunction<Queued> job) {
      random = new Random(~seed);
      log = IntStream.range(0, jobs).mapToObj(job).toList();
      runs = new int[jobs];
      lastRuns = new long[jobs];
    }

    void readToEnd() {
      while (position < log.size()) {
        poll();
      }
    }

    void finish() {
      isHeld = ticket -> false;
      faultPercent = 0;
      refusalPercent = 0;
      isFull = false;
      for (int step = 0; step < 2_000 && committed.offset() < log.size(); step++) {
        poll();
      }
      assertThat(committed).isEqualTo(new OffsetAndMetadata(log.size()));
    }

    void crash() {
      lateCommits.clear();
      position = committed.offset();
      backlog = new Backlog(nowNanos, false);
      KeptSummary summary = KeptSummary.parse(committed, PLACE, log.size());
      if (summary != null) {
        backlog.inherit(summary);
      }
    }

    void poll() {
      nowNanos += Duration.ofSeconds(1).toNanos();
      // A consumer with many lanes plans only now and then.
      if (backlog.isInUse() && random.nextInt(4) > 0) {
        if (backlog.needsPosition()) {
          backlog.foundAt(position);
        }
        assertThat(backlog.followOwner()).isEqualTo(position);
        position = backlog.plan(nowNanos, isHeld, isFull);
        committed = backlog.hasNews() ? backlog.commit(() -> PLACE) : committed;
      }
      long finished = -1;
      for (QueuedJob job : fetch()) {
        if (!lateCommits.isEmpty() && random.nextBoolean()) {
          commit(lateCommits.remove());
        }
        if (isFault() && random.nextInt(pollSize) < 4) {
          if (random.nextBoolean()) {
            crash();
            return;
          }
          position = job.offset();
          backlog.ownerSeeks(position);
          break;
        }
        run((int) job.offset());
        finished = job.offset() + 1;
      }
      if (finished >= 0) {
        lateCommits.add(finished);
      }
      while (!lateCommits.isEmpty() && !isFault()) {
        commit(lateCommits.remove());
      }
    }

    /** The records of even grants are encrypted. */
    private List<QueuedJob> fetch() {
      List<QueuedJob> jobs = new ArrayList<>();
      for (int n = 1 + random.nextInt(pollSize); n > 0 && position < log.size(); n--) {
        fetched++;
        Queued next = log.get((int) position);
        boolean isClosed = next.ticket().grant() % 2 == 0 && isHeld.test(next.ticket());
        jobs.add(
            new QueuedJob(position++, next.lane(), next.header(), isClosed ? next.ticket() : null));
      }
      return jobs.isEmpty()
          ? jobs
          : backlog.admit(jobs, isFull).stream().mapToObj(jobs::get).toList();
    }

    private void run(int offset) {
      Ticket ticket = log.get(offset).ticket();
      if (backlog.isKept(offset)) {
        return;
      } else if (isHeld.test(ticket) || random.nextInt(100) < refusalPercent) {
        assertThat(backlog.keep(offset, isHeld.test(ticket) ? ticket : null)).isTrue();
        return;
      }
      runs[offset]++;
      lastRuns[offset] = ++nowNanos;
    }

    private void commit(long offset) {
      backlog.finish(offset);
      committed = backlog.isInUse() ? backlog.commit(() -> PLACE) : new OffsetAndMetadata(offset);
    }

    private boolean isFault() {
      return random.nextInt(100) < faultPercent;
    }
  }
}
