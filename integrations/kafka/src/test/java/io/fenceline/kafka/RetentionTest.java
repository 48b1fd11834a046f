package io.fenceline.kafka;

import static io.fenceline.kafka.SeededBroker.JOBS;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.KeyRingFile;
import io.fenceline.base.Ticket;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.encryption.KeyRing;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.kafka.CopyShelf.Kind;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a {@link GuardedConsumer} through many orders of holds, copies and takeovers, while a {@link
 * SeededBroker} removes any record that has run or has a copy.
 */
class RetentionTest {
  private static final Logger LOG = Logger.getLogger("io.fenceline.kafka");
  private static final int SEEDS = Integer.getInteger("seeds", 200);
  private static final int GRANTS = 4;

  private static KeyRing ring;

  @BeforeAll
  static void makeRing(@TempDir Path directory) throws IOException {
    KeyRingFile.create(directory.resolve("ring"));
    ring = KeyRing.following(directory.resolve("ring"));
    LOG.setLevel(Level.OFF);
  }

  @AfterAll
  static void logAgain() {
    LOG.setLevel(null);
  }

  @ParameterizedTest
  @CsvSource({
    "earliest, false, false, false",
    "latest, false, true, false",
    "earliest, true, false, false",
    "latest, true, false, true",
    "earliest, true, true, true",
    "latest, true, true, false"
  })
  void everyJobRunsInItsKeysOrder(String reset, boolean fails, boolean compacts, boolean hasBare)
      throws Exception {
    for (int seed = 0; seed < SEEDS; seed++) {
      var run = new Run(seed, reset);
      run.broker.silencePercent = fails ? seed % 4 : 0;
      for (int step = 0; step < 300; step++) {
        switch (run.random.nextInt(16)) {
          case 0, 1, 2, 3 -> run.send(hasBare && run.random.nextInt(15) == 0);
          case 4 -> run.held.flip(run.random.nextInt(GRANTS));
          case 5, 6 -> run.broker.runCopier();
          case 7 -> run.remove(compacts && run.random.nextBoolean());
          case 8 -> run.restart(fails && run.random.nextBoolean());
          default -> run.poll();
        }
      }
      run.finish();
      if (!fails) {
        assertThat(run.repeats).as("the repeats of seed " + seed).isZero();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBrokerWithOldMetadataHidesNoCopy(boolean restarts) throws Exception {
    runBesideStaleBroker(restarts, false);
  }

  @Test
  void norDoesOneThatOnceLedTheCopiesTopic() throws Exception {
    runBesideStaleBroker(false, true);
  }

  private static void runBesideStaleBroker(boolean restarts, boolean led) throws Exception {
    for (int seed = 0; seed < 20; seed++) {
      var run = new Run(seed, "earliest");
      run.broker.stalePercent = 50;
      run.broker.staleBrokerLed = led;
      run.send(0, ticket(0), true);
      run.send(1, ticket(1), true);
      run.held.set(0);
      assertThat(run.pollsUntilLastJob()).isLessThan(1_000);
      while (!run.broker.hasCopy(Kind.KEPT, 0)) {
        run.broker.runCopier();
      }
      run.broker.logOf(JOBS).removeFirst();
      if (restarts) {
        run.restart(false);
      }
      run.finish();
    }
  }

  @Test
  void aNewOwnerSoonTakesNewJobs() throws Exception {
    var run = new Run(0, "earliest");
    run.send(0, ticket(0), false);
    run.held.set(0);
    for (int i = 0; i < 1_000; i++) {
      run.send(1, ticket(1), false);
    }
    assertThat(run.pollsUntilLastJob()).isLessThan(1_000);
    run.restart(false);
    run.send(1, ticket(1), false);
    assertThat(run.pollsUntilLastJob()).as("the new owner's polls").isLessThan(20);
  }

  @Test
  void itAlsoSkipsWhatLiesBetweenTheKeptJobsOfSeveralKeys() throws Exception {
    restartBehindKeptKeys(2);
  }

  @Test
  void evenIfOverAHundredKeysWait() throws Exception {
    restartBehindKeptKeys(101);
  }

  private static void restartBehindKeptKeys(int keys) throws Exception {
    var run = new Run(0, "earliest");
    for (int key = 1; key <= keys; key++) {
      run.send(key, ticket(0), false);
      for (int i = 0; key >= keys - 1 && i < 500; i++) {
        run.send(0, ticket(1), false);
      }
    }
    run.held.set(0);
    assertThat(run.pollsUntilLastJob()).isLessThan(1_000);
    run.restart(false);
    run.send(0, ticket(1), false);
    assertThat(run.pollsUntilLastJob()).as("the new owner's polls").isLessThan(20 + keys);
    run.finish();
    assertThat(run.repeats).isZero();
  }

  private static Ticket ticket(int grant) {
    return new Ticket(1, grant, 0, 0);
  }

  private record Sent(int key, boolean isBare) {}

  private static final class Run implements Skipped<String, String> {
    final Random random;
    final SeededBroker broker;
    final BitSet held = new BitSet();
    int repeats;

    private final int seed;
    private final Map<String, Object> settings;
    private final Guard guard;
    private final List<Sent> sent = new ArrayList<>();
    private final Set<Long> done = new HashSet<>();
    private GuardedConsumer<String, String> consumer;
    private boolean takesBare;

    Run(int seed, String reset) {
      this.seed = seed;
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      broker = new SeededBroker(random);
      broker.resetsToEnd = reset.equals("latest");
      broker.committed = reset.equals("latest") ? new OffsetAndMetadata(0) : null;
      settings = Map.of(EncryptedRecords.KEY_RING_CONFIG, ring);
      guard =
          (Guard)
              Proxy.newProxyInstance(
                  Guard.class.getClassLoader(),
                  new Class<?>[] {Guard.class},
                  (proxy, method, arguments) -> asGuard(method, arguments));
      consumer = newConsumer();
    }

    private @Nullable Object asGuard(Method method, Object[] arguments) throws Refused {
      return switch (method.getName()) {
        case "hasLease", "awaitLease" -> true;
        case "isForeign" -> false;
        case "findRevoked" -> new BitSet();
        case "findHeld" -> heldAmong((List<?>) arguments[0]);
        case "check" -> {
          List<?> tickets = (List<?>) arguments[0];
          int first = heldAmong(tickets).nextSetBit(0);
          if (first >= 0) {
            throw Refused.held((Ticket) tickets.get(first));
          }
          yield null;
        }
        default -> throw new UnsupportedOperationException(method.getName());
      };
    }

    private BitSet heldAmong(List<?> tickets) {
      var found = new BitSet();
      for (int i = 0; i < tickets.size(); i++) {
        found.set(i, held.get(((Ticket) tickets.get(i)).grant()));
      }
      return found;
    }

    private GuardedConsumer<String, String> newConsumer() {
      var text = new StringDeserializer();
      return new GuardedConsumer<>(
          guard, settings, text, text, List.of(JOBS.topic()), this, broker);
    }

    void send(boolean isBare) throws Refused {
      int grant = random.nextInt(GRANTS);
      if (!held.get(grant)) {
        send(random.nextInt(5), isBare ? null : ticket(grant), random.nextBoolean());
      }
    }

    void send(int key, @Nullable Ticket ticket, boolean encrypts) throws Refused {
      byte[] name = ("key" + key).getBytes(US_ASCII);
      byte[] value = Integer.toString(sent.size()).getBytes(US_ASCII);
      var headers = new RecordHeaders();
      if (ticket != null && encrypts) {
        value =
            new EncryptedRecords(guard, settings).encrypt(List.of(ticket), name, value, List.of());
        headers.add(EncryptedRecords.HEADER, new byte[0]);
      } else if (ticket != null) {
        headers.add(Tickets.HEADER, ticket.toString().getBytes(US_ASCII));
      }
      broker.logOf(JOBS).append(name, value, headers);
      sent.add(new Sent(key, ticket == null));
    }

    /** Retention ends at the first record that must stay, and compaction leaves holes. */
    void remove(boolean compacts) {
      SeededBroker.Log log = broker.logOf(JOBS);
      if (compacts) {
        log.records.headMap(log.end - 1).keySet().removeIf(at -> random.nextBoolean() && mayGo(at));
      }
      while (!compacts && log.start < log.end && mayGo(log.start) && random.nextInt(20) > 0) {
        log.removeFirst();
      }
    }

    private boolean mayGo(long offset) {
      Kind kind = sent.get((int) offset).isBare() ? Kind.ASIDE : Kind.KEPT;
      return done.contains(offset) || broker.hasCopy(kind, offset);
    }

    void restart(boolean crashes) {
      if (!crashes) {
        consumer.close();
      }
      consumer = newConsumer();
    }

    void poll() throws InterruptedException {
      broker.nowNanos += Duration.ofMillis(random.nextInt(800)).toNanos();
      try {
        consumer.pollBatch(Duration.ZERO, this::runAll);
      } catch (SetAside.Unhandled first) {
        assertThat(takesBare).isFalse();
      }
    }

    int pollsUntilLastJob() throws InterruptedException {
      int polls = 0;
      for (; polls < 1_000 && !done.contains(sent.size() - 1L); polls++) {
        poll();
      }
      return polls;
    }

    private BitSet runAll(List<Ticketed<ConsumerRecord<String, String>>> jobs) {
      for (var job : jobs) {
        int offset = (int) job.uncheckedValue().offset();
        assertThat(job.uncheckedValue().value()).isEqualTo(Integer.toString(offset));
        for (int i = 0; i < offset; i++) {
          if (sent.get(i).equals(sent.get(offset)) && !done.contains((long) i)) {
            throw new AssertionError("seed %d ran job %d before job %d".formatted(seed, offset, i));
          }
        }
        repeats += done.add((long) offset) ? 0 : 1;
      }
      return new BitSet();
    }

    void finish() throws InterruptedException {
      held.clear();
      broker.silencePercent = 0;
      takesBare = true;
      if (sent.stream().anyMatch(Sent::isBare)) {
        restart(false);
      }
      for (int step = 0; step < 1_000 && done.size() < sent.size(); step++) {
        poll();
      }
      for (long offset = 0; offset < sent.size(); offset++) {
        if (!done.contains(offset)) {
          throw new AssertionError(
              "seed %d lost %s at %d".formatted(seed, sent.get((int) offset), offset));
        }
      }
    }

    @Override
    public void revoked(TopicPartition partition, long offset, Refused reason) {
      throw new AssertionError("nothing is revoked", reason);
    }

    @Override
    public void unreadable(ConsumerRecord<String, String> record, IllegalArgumentException cause) {
      if (!takesBare) {
        Skipped.super.unreadable(record, cause);
      }
      done.add(record.offset());
    }
  }
}
