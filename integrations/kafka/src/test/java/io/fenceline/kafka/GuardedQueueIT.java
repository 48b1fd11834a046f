package io.fenceline.kafka;

import static io.fenceline.kafka.EncryptedRecords.KEY_RING_CONFIG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import io.fenceline.base.KeyRingFile;
import io.fenceline.base.Ticket;
import io.fenceline.client.Grant;
import io.fenceline.client.Targets;
import io.fenceline.data.Batches;
import io.fenceline.data.Ticketed;
import io.fenceline.data.Tickets;
import io.fenceline.encryption.KeyRing;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import io.fenceline.guard.UncheckedRefused;
import io.fenceline.guard.UnitOfWork;
import io.fenceline.harness.KnownBug;
import io.fenceline.harness.Threads;
import io.fenceline.harness.Wait;
import io.fenceline.receipt.Declaration;
import io.fenceline.testkit.PausableClock;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import io.fenceline.testkit.TestKafka;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("java17")
class GuardedQueueIT {
  private static final Duration TICK = Duration.ofMillis(20);

  private static TestCluster cluster;
  private static TestKafka kafka;
  private static Path segments;
  private static Guard guard;
  private static Admin admin;
  private static KafkaProducer<String, String> plain;
  private static GuardedProducer<String, String> producer;

  private final String topic = UUID.randomUUID().toString();
  private final List<String> events = new ArrayList<>();
  private boolean passOver;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    kafka = new TestKafka(directory.resolve("kafka"));
    segments = directory.resolve("kafka/data");
    cluster = new TestCluster(directory, 1);
    guard = cluster.addHost("host").guard("queue");
    Map<String, Object> config = Map.of("bootstrap.servers", kafka.address());
    admin = Admin.create(config);
    plain = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    producer = new GuardedProducer<>(guard, config, new StringSerializer(), new StringSerializer());
  }

  @AfterAll
  static void stop() throws Exception {
    producer.close();
    plain.close();
    admin.close();
    kafka.close();
    cluster.close();
  }

  @BeforeEach
  void createTopic() throws Exception {
    admin
        .createTopics(
            List.of(new NewTopic(topic, 1, (short) 1).configs(GuardedProducer.TOPIC_CONFIG)))
        .all()
        .get();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokedJobsAreDroppedWithTheReasonAndInOrder(boolean batch) throws Exception {
    Ticket kept = cluster.grant("kept", topic);
    Ticket dead = cluster.grant("dead", topic);
    producer.sendAll(List.of(job(kept, "a"), job(dead, "b")));
    producer.delete(topic, "key");
    producer.send(job(kept, "c"));
    cluster.revoke("dead", topic);
    assertThat(producer.sendAll(List.of(job(dead, "d"))).stream()).containsExactly(0);
    assertThatThrownBy(() -> producer.send(job(dead, "e"))).hasMessageStartingWith("revoked");

    try (var consumer = consumer(guard)) {
      pollUntil(consumer, guard, batch, () -> events.size() >= 4);
    }
    assertThat(events).containsExactly("a", "1 REVOKED", "deleted key", "c");
  }

  @Test
  void aJobThatWasFetchedBeforeTheRevokeIsCheckedAtItsEffect() throws Exception {
    producer.sendAll(
        List.of(job(cluster.grant("first", topic), "a"), job(cluster.grant("second", topic), "b")));
    try (var consumer = consumer(guard)) {
      while (events.size() < 2) {
        consumer.poll(
            TICK,
            record -> {
              cluster.revoke("second", topic);
              events.add(record.value());
            });
      }
    }
    assertThat(events).containsExactly("a", "1 REVOKED");
  }

  @Test
  void aRevokeAbortsItsOwnJobAndNotThoseAroundIt() throws Exception {
    producer.sendAll(
        Stream.of("a", "b", "c").map(id -> job(cluster.grant(id, topic), id)).toList());
    Guard.HandOver<ConsumerRecord<String, String>, InterruptedException> handler =
        record -> {
          if (record.value().equals("b")) {
            cluster.revoke("a", topic);
            events.add("b goes on");
            var unused = cluster.client().revoke(Targets.grant("b", TestCluster.APP, topic));
            Thread.sleep(60_000);
          }
          events.add(record.value() + (Thread.interrupted() ? " interrupted" : ""));
        };
    try (var consumer = consumer(guard)) {
      while (events.size() < 4) {
        consumer.poll(TICK, handler);
      }
    }
    assertThat(events).containsExactly("a", "b goes on", "1 REVOKED", "c");
    assertThat(committed()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCutOffPausesTheConsumerWithNoLossAndNoRebalance(boolean batch) throws Exception {
    TestHost host = cluster.addHost("cut-off-" + batch);
    Guard alone = host.guard("consumer");
    Ticket ticket = cluster.grant("split", topic);
    List<String> values = IntStream.range(0, 2_000).mapToObj(Integer::toString).toList();
    producer.send(job(ticket, values.get(0)));
    try (var consumer = consumer(alone)) {
      pollUntil(consumer, alone, batch, () -> events.size() == 1);
      List<String> members = members();

      host.cutOff();
      pollUntil(consumer, alone, batch, () -> !alone.awaitLease(Duration.ZERO));
      producer.sendAll(values.stream().skip(1).map(value -> job(ticket, value)).toList());
      pollUntil(consumer, alone, batch, consumer::isPaused);
      long beyondPollInterval = System.nanoTime() + Duration.ofSeconds(4).toNanos();
      pollUntil(consumer, alone, batch, () -> System.nanoTime() > beyondPollInterval);
      assertThat(events).hasSize(1);

      host.heal();
      pollUntil(consumer, alone, batch, () -> events.size() >= values.size());
      assertThat(members()).as("the group's members").isEqualTo(members).hasSize(1);
    }
    assertThat(events).isEqualTo(values);
    assertThat(committed()).isEqualTo(values.size());
  }

  @Test
  void aFailedJobRunsAgainAndIsNotCommitted() throws Exception {
    Ticket ticket = cluster.grant("fails", topic);
    producer.sendAll(List.of(job(ticket, "a"), job(ticket, "b")));
    Guard.HandOver<ConsumerRecord<String, String>, IOException> failing =
        record -> {
          if (record.value().equals("b")) {
            throw new IOException("disk full");
          }
        };
    try (var consumer = consumer(guard)) {
      assertThatThrownBy(
              () -> await().pollInSameThread().until(() -> consumer.poll(TICK, failing) < 0))
          .hasMessage("disk full");
    }
    assertThat(committed()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobThatIsRefusedForAnothersTicketRunsAgainAndIsNeverDropped(boolean always)
      throws Exception {
    Ticket other = cluster.grant("other", topic);
    cluster.revoke("other", topic);
    producer.send(job(cluster.grant("own", topic), "a"));
    Guard.HandOver<ConsumerRecord<String, String>, Refused> handler =
        record -> {
          events.add("tried");
          if (always || events.size() == 1) {
            guard.check(List.of(other));
          }
        };
    try (var consumer = consumer(guard)) {
      Throwable failure =
          catchThrowable(
              () -> await().pollInSameThread().until(() -> consumer.poll(TICK, handler) > 0));
      assertThat(events).containsExactly("tried", "tried");
      assertThat(failure instanceof UncheckedRefused).isEqualTo(always);
    }
    assertThat(committed()).isEqualTo(always ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAttemptThatFollowsARefusedOneGetsAnUnusedValue(boolean batch) throws Exception {
    Ticket other = cluster.grant("other", topic);
    cluster.revoke("other", topic);
    producer.send(job(cluster.grant("own", topic), "a"));
    Guard.HandOver<ConsumerRecord<String, ByteBuffer>, Refused> useUp =
        record -> {
          events.add(US_ASCII.decode(record.value()).toString());
          guard.check(List.of(other));
        };
    var config = Map.of("bootstrap.servers", kafka.address(), "group.id", topic);
    try (var consumer =
        new GuardedConsumer<>(
            guard,
            config,
            new StringDeserializer(),
            new ByteBufferDeserializer(),
            List.of(topic),
            (partition, offset, why) -> events.add("dropped"))) {
      GuardedConsumer.BatchHandler<String, ByteBuffer, Refused> useAllUp =
          jobs -> {
            useUp.accept(jobs.get(0).uncheckedValue());
            return new BitSet();
          };
      Callable<Boolean> polled =
          () -> (batch ? consumer.pollBatch(TICK, useAllUp) : consumer.poll(TICK, useUp)) > 0;
      assertThatThrownBy(() -> Wait.until("the job", Duration.ofMinutes(1), polled))
          .hasMessageStartingWith("revoked");
    }
    assertThat(events).containsExactly("a", "a");
  }

  /**
   * A send needs more of the lease than its job does, so it is refused before the job is aborted.
   */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void aJobThatIgnoresARefusedSendRunsAgain(boolean batch, boolean inTask) throws Exception {
    Ticket ticket = cluster.grant("ignores", topic);
    producer.send(job(ticket, "job"));
    var isShort = new AtomicBoolean(true);
    var shortOnce =
        (Guard)
            Proxy.newProxyInstance(
                Guard.class.getClassLoader(),
                new Class<?>[] {Guard.class},
                (unused, method, arguments) -> {
                  if (method.getName().equals("begin") && isShort.getAndSet(false)) {
                    throw Refused.leaseExpired("too little of the lease is left");
                  }
                  return method.invoke(guard, arguments);
                });
    var text = new StringSerializer();
    var words = new StringDeserializer();
    var config = Map.of("bootstrap.servers", kafka.address(), "group.id", topic);
    try (var sender = new GuardedProducer<>(shortOnce, config, text, text);
        var consumer =
            new GuardedConsumer<>(guard, config, words, words, List.of(topic), new Log())) {
      Runnable sendHere =
          () -> {
            var result = new ProducerRecord<String, String>(topic, "result");
            result.headers().add(Tickets.HEADER, ticket.toString().getBytes(US_ASCII));
            var unused = sender.asProducer().send(result);
          };
      Runnable send = inTask ? () -> CompletableFuture.runAsync(sendHere).join() : sendHere;
      GuardedConsumer.BatchHandler<String, String, RuntimeException> sendOne =
          jobs -> {
            send.run();
            return new BitSet();
          };
      Wait.until(
          "the job",
          Duration.ofMinutes(1),
          () ->
              (batch ? consumer.pollBatch(TICK, sendOne) : consumer.poll(TICK, job -> send.run()))
                  > 0);
    }
    assertThat(isShort).isFalse();
    assertThat(Topics.values(kafka, cluster, topic)).containsExactly("job", "result");
  }

  @Test
  void aBatchThatIgnoresASendWhichAnothersRevokeRefusedRunsAgain() throws Exception {
    Ticket valid = cluster.grant("valid", topic);
    Ticket leaving = cluster.grant("leaving", topic);
    producer.sendAll(List.of(job(valid, "a"), job(leaving, "b")));
    GuardedConsumer.BatchHandler<String, String, RuntimeException> forward =
        jobs -> {
          var unit = new UnitOfWork(guard);
          unit.add(Tickets.of(jobs));
          if (jobs.size() > 1) {
            cluster.revoke("leaving", topic);
          }
          try (Permit.Scope scope = unit.makeCurrent()) {
            for (var job : jobs) {
              String value = job.uncheckedValue().value();
              var unused = producer.asProducer().send(new ProducerRecord<>(topic, value + " done"));
            }
          }
          return new BitSet();
        };
    try (var consumer = consumer(guard)) {
      Wait.until("the batch", Duration.ofMinutes(1), () -> consumer.pollBatch(TICK, forward) > 0);
    }
    assertThat(Topics.values(kafka, cluster, topic)).containsExactly("a", "b", "a done");
    assertThat(events).containsExactly("1 REVOKED");
  }

  @Test
  void aConsumerThatWasDroppedFromItsGroupStillCloses() throws Exception {
    producer.send(job(cluster.grant("slow", topic), "a"));
    Guard.HandOver<ConsumerRecord<String, String>, InterruptedException> outlastsItsGroup =
        job -> Thread.sleep(6_000);
    try (var consumer = consumer(guard)) {
      Wait.until("the job", Duration.ofMinutes(1), () -> consumer.poll(TICK, outlastsItsGroup) > 0);
    }
    producer.send(job(cluster.grant("later", topic), "b"));
    try (var next = consumer(guard)) {
      Wait.until("a job", Duration.ofMinutes(1), () -> next.poll(TICK, job -> {}) > 0);
    }
    assertThat(events).isEmpty();
  }

  @Test
  void aJobThatAlwaysPassesOverARefusedSendIsDone() throws Exception {
    Ticket other = cluster.grant("other", topic);
    cluster.revoke("other", topic);
    producer.send(job(cluster.grant("own", topic), "a"));
    Guard.HandOver<ConsumerRecord<String, String>, RuntimeException> offer =
        job -> {
          var unit = new UnitOfWork(guard);
          unit.add(List.of(other));
          try (Permit.Scope scope = unit.makeCurrent()) {
            assertThat(producer.asProducer().send(new ProducerRecord<>(topic, "b")))
                .failsWithin(Duration.ZERO);
          }
        };
    try (var consumer = consumer(guard)) {
      Wait.until("the job", Duration.ofMinutes(1), () -> consumer.poll(TICK, offer) > 0);
    }
    assertThat(committed()).isOne();
    assertThat(events).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAttemptThatFollowsARefusedOneGetsUnchangedHeaders(boolean batch) throws Exception {
    Ticket other = cluster.grant("other", topic);
    cluster.revoke("other", topic);
    producer.send(job(cluster.grant("own", topic), "a"));
    Guard.HandOver<ConsumerRecord<String, String>, Refused> strip =
        record -> {
          record.headers().forEach(header -> events.add(header.key()));
          record.headers().remove(Tickets.HEADER).add("seen", null);
          if (events.size() == 1) {
            guard.check(List.of(other));
          }
        };
    GuardedConsumer.BatchHandler<String, String, Refused> stripAll =
        jobs -> {
          strip.accept(jobs.get(0).uncheckedValue());
          return new BitSet();
        };
    try (var consumer = consumer(guard)) {
      Wait.until(
          "the job",
          Duration.ofMinutes(1),
          () -> (batch ? consumer.pollBatch(TICK, stripAll) : consumer.poll(TICK, strip)) > 0);
    }
    assertThat(events).containsExactly(Tickets.HEADER, Tickets.HEADER);
  }

  @Test
  void aValueThatCannotBeDeserializedIsSkippedIfRevokedAndOtherwiseNamed() throws Exception {
    Ticket live = cluster.grant("live", topic);
    producer.sendAll(
        List.of(
            job(live, "a"),
            job(cluster.grant("dead", topic), "garbled"),
            job(live, "garbled"),
            job(live, "b")));
    cluster.revoke("dead", topic);
    Deserializer<String> picky =
        (unused, bytes) -> {
          if (bytes.length > 1) {
            throw new IllegalArgumentException("too long");
          }
          return new String(bytes, US_ASCII);
        };
    var config = Map.of("bootstrap.servers", kafka.address(), "group.id", topic);
    try (var consumer =
        new GuardedConsumer<>(
            guard, config, new StringDeserializer(), picky, List.of(topic), new Log())) {
      assertThatThrownBy(() -> pollUntil(consumer, guard, false, () -> false))
          .hasMessageStartingWith("cannot run offset 2 of");
      passOver = true;
      pollUntil(consumer, guard, false, () -> events.size() >= 4);
    }
    assertThat(events)
        .containsExactly("a", "1 REVOKED", "2 its key or value cannot be deserialized", "b");
    assertThat(committed()).isEqualTo(4);
  }

  @Test
  void aRecordWithItsJobsHeadersGainsTheTicketsOfTheEffectThatSendsIt() throws Exception {
    Ticket own = cluster.grant("own", topic);
    Ticket other = cluster.grant("other", topic);
    producer.send(job(own, "first"));
    Guard.HandOver<ConsumerRecord<String, String>, Exception> handler =
        record -> {
          if (record.value().equals("first")) {
            var copy =
                new ProducerRecord<String, String>(topic, null, null, "second", record.headers());
            guard.run(other, permit -> producer.send(copy));
          } else {
            Jobs.ticketsIn(guard, record.headers())
                .forEach(ticket -> events.add(ticket.toString()));
          }
        };
    try (var consumer = consumer(guard)) {
      while (events.isEmpty()) {
        consumer.poll(TICK, handler);
      }
    }
    assertThat(events).containsExactlyInAnyOrder(own.toString(), other.toString());
  }

  @Test
  void aRecordWithoutTicketsHoldsUpNoOtherJob() throws Exception {
    plain.send(new ProducerRecord<>(topic, "bare")).get();
    sendAll(false, List.of(job(cluster.grant("behind", topic), "a")));
    try (var consumer = consumer(guard)) {
      for (int i = 0; i < 3 && events.isEmpty(); i++) {
        var unused =
            catchThrowable(() -> pollUntil(consumer, guard, false, () -> !events.isEmpty()));
      }
    }
    assertThat(events).as("the job behind the bare record").contains("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsWithoutTicketsAreKeptAndNoJobBehindThemRunsTwice(boolean batch) throws Exception {
    Ticket ticket = cluster.grant("among", topic);
    for (String value : List.of("a", "b")) {
      plain.send(new ProducerRecord<>(topic, "bare")).get();
      producer.delete(topic, value);
      sendAll(false, List.of(job(ticket, value)));
    }
    try (var consumer = consumer(guard)) {
      assertThatThrownBy(() -> pollUntil(consumer, guard, batch, () -> false))
          .hasMessageStartingWith("cannot run offset 0 of");
    }
    try (var restarted = consumer(guard)) {
      pollUntil(restarted, guard, batch, () -> events.contains("b"));
    }
    assertThat(events).containsExactly("deleted a", "a", "deleted b", "b");
    assertThat(committed()).isZero();

    events.clear();
    passOver = true;
    sendAll(false, List.of(job(ticket, "c")));
    try (var willing = consumer(guard, Map.of("max.poll.records", 2))) {
      pollUntil(willing, guard, batch, () -> events.contains("c"));
    }
    String why = " it has no fenceline-tickets header";
    assertThat(events).containsExactly(0 + why, 3 + why, "c");
    assertThat(committed()).isEqualTo(7);
  }

  @Test
  void norDoesAnyIfAHeldJobWaitsBehindThem() throws Exception {
    Ticket held = cluster.grant("held", topic);
    Ticket free = cluster.grant("free", topic);
    producer.send(job(free, "a"));
    plain.send(new ProducerRecord<>(topic, "bare")).get();
    producer.sendAll(List.of(job(free, "b"), job(held, "kept"), job(free, "c")));
    plain.send(new ProducerRecord<>(topic, "bare")).get();
    producer.send(job(free, "d"));
    long hold = hold("held");
    try (var consumer = consumer(guard)) {
      assertThatThrownBy(() -> pollUntil(consumer, guard, false, () -> false))
          .hasMessageStartingWith("cannot run offset 1 of");
      pollUntil(consumer, guard, false, () -> events.contains("d"));
    }
    producer.send(job(free, "e"));
    try (var restarted = consumer(guard)) {
      pollUntil(restarted, guard, false, () -> events.contains("e"));
    }
    assertThat(committed()).isOne();
    cluster.client().lift(hold, "cleared").get();
    passOver = true;
    try (var willing = consumer(guard)) {
      pollUntil(willing, guard, false, () -> committed() == 8);
    }
    String why = " it has no fenceline-tickets header";
    assertThat(events).containsExactlyInAnyOrder("a", "b", "c", "d", "e", 1 + why, "kept", 5 + why);
  }

  @Test
  void jobsThatAConsumerOfTheWrongClusterSetAsideRunOnceThatIsMended() throws Exception {
    Ticket ticket = cluster.grant("misled", topic);
    producer.send(job(ticket, "a"));
    producer.delete(topic, "a");
    producer.send(job(ticket, "b"));
    producer.delete(topic, "b");
    try (var consumer = consumer(misled())) {
      assertThatThrownBy(() -> pollUntil(consumer, guard, false, () -> false))
          .hasMessageEndingWith("its ticket is from another cluster");
      pollUntil(consumer, guard, false, () -> events.contains("deleted b"));
    }
    events.clear();
    try (var consumer = consumer(guard)) {
      pollUntil(consumer, guard, false, () -> events.size() >= 4);
    }
    assertThat(events).containsExactly("a", "deleted a", "b", "deleted b");
    assertThat(committed()).isEqualTo(4);
  }

  @Test
  void aConsumerOfTheWrongClusterVouchesForNoJob() throws Exception {
    Ticket ticket = cluster.grant("vouches", topic);
    plain.send(new ProducerRecord<>(topic, "bare")).get();
    sendAll(false, List.of(job(ticket, "a")));
    try (var consumer = consumer(guard)) {
      assertThatThrownBy(() -> pollUntil(consumer, guard, false, () -> false))
          .hasMessageStartingWith("cannot run offset 0 of");
      pollUntil(consumer, guard, false, () -> events.contains("a"));
    }
    sendAll(false, List.of(job(ticket, "b")));
    producer.delete(topic, "end");
    try (var consumer = consumer(misled())) {
      pollUntil(consumer, guard, false, () -> events.contains("deleted end"));
    }
    events.clear();
    sendAll(false, List.of(job(ticket, "c")));
    try (var consumer = consumer(guard)) {
      pollUntil(consumer, guard, false, () -> events.contains("c"));
    }
    assertThat(events).containsExactly("b", "deleted end", "c");
  }

  /** MirrorMaker 2 and tools that restore or reset a group copy an offset's metadata unchanged. */
  @ParameterizedTest
  @ValueSource(strings = {"mirror", "recreated", "reset", "release 0.4.0"})
  void metadataThatBelongsElsewhereSkipsNoJob(String how) throws Exception {
    Ticket ticket = cluster.grant("moved", topic);
    producer.send(job(ticket, "a"));
    plain.send(new ProducerRecord<>(topic, "bare")).get();
    producer.sendAll(List.of(job(ticket, "b"), job(ticket, "c")));
    try (var consumer = consumer(guard)) {
      assertThatThrownBy(() -> pollUntil(consumer, guard, false, () -> false))
          .hasMessageStartingWith("cannot run offset 1 of");
      pollUntil(consumer, guard, false, () -> events.contains("c"));
    }
    var offsets = admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata().get();
    String metadata =
        how.equals("release 0.4.0")
            ? "fenceline-set-aside 1 4 " + (int) ticket.cluster()
            : offsets.get(new TopicPartition(topic, 0)).metadata();
    String next = how.equals("mirror") ? "east." + topic : topic;
    if (how.equals("recreated")) {
      admin.deleteTopics(List.of(topic)).all().get();
      await().until(() -> !admin.listTopics().names().get().contains(topic));
    }
    boolean isNew = how.equals("mirror") || how.equals("recreated");
    if (isNew) {
      admin.createTopics(List.of(new NewTopic(next, 1, (short) 1))).all().get();
    }
    var config = Map.<String, Object>of("bootstrap.servers", kafka.address(), "group.id", topic);
    try (var sender = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (String value : isNew ? List.of("a", "b", "c", "d") : List.of("d")) {
        var record = new ProducerRecord<String, String>(next, value);
        record.headers().add(Tickets.HEADER, ticket.toString().getBytes(US_ASCII));
        sender.send(record).get();
      }
    }
    var moved = new OffsetAndMetadata(how.equals("reset") ? 0 : 1, metadata);
    admin.alterConsumerGroupOffsets(topic, Map.of(new TopicPartition(next, 0), moved)).all().get();

    events.clear();
    var text = new StringDeserializer();
    try (var consumer =
        new GuardedConsumer<>(guard, config, text, text, List.of(next), new Log())) {
      pollUntil(consumer, guard, false, () -> events.contains("d"));
    }
    assertThat(events).endsWith("b", "c", "d");
  }

  /** The consumer does not poll while the topic is gone, so it may get no new assignment. */
  @ParameterizedTest
  @CsvSource({"none, 2", "none, 8", "kept, 2", "kept, 8", "aside, 2", "aside, 8"})
  void aTopicThatIsMadeAgainUnderARunningConsumerLosesNoJob(String first, int jobs)
      throws Exception {
    Ticket ticket = cluster.grant("free", topic);
    if (first.equals("kept")) {
      producer.send(job(cluster.grant("held", topic), "held", "held"));
      hold("held");
    }
    producer.send(job(ticket, "a"));
    if (first.equals("aside")) {
      plain.send(new ProducerRecord<>(topic, "bare")).get();
    }
    producer.sendAll(List.of(job(ticket, "b"), job(ticket, "c")));
    List<String> values = IntStream.range(0, jobs).mapToObj(i -> "new" + i).toList();
    try (var consumer = consumer(guard, Map.of("max.poll.interval.ms", 300_000))) {
      if (first.equals("aside")) {
        assertThatThrownBy(() -> pollUntil(consumer, guard, false, () -> false))
            .hasMessageStartingWith("cannot run");
      }
      pollUntil(consumer, guard, false, () -> events.contains("c"));
      admin.deleteTopics(List.of(topic)).all().get();
      await().until(() -> !admin.listTopics().names().get().contains(topic));
      var again = new NewTopic(topic, 1, (short) 1).configs(GuardedProducer.TOPIC_CONFIG);
      admin.createTopics(List.of(again)).all().get();
      producer.sendAll(values.stream().map(value -> job(ticket, value)).toList());
      pollUntil(consumer, guard, false, () -> events.containsAll(values));
    }
    assertThat(events).endsWith(values.toArray(String[]::new));
  }

  /** The job's commit reaches the new topic, and its partition leaves before the next fetch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatIsMadeAgainDuringAJob(boolean restarts) throws Exception {
    Ticket ticket = cluster.grant("free", topic);
    producer.sendAll(List.of(job(ticket, "a"), job(ticket, "b"), job(ticket, "c")));
    List<String> values = IntStream.range(0, 8).mapToObj(i -> "new" + i).toList();
    Callable<?> remake = () -> remakeWith(ticket, values);
    var isRemade = new AtomicBoolean();
    try (var consumer = consumer(guard, Map.of("max.poll.interval.ms", 300_000))) {
      pollUntil(consumer, guard, false, () -> events.contains("c"));
      producer.send(job(ticket, "slow"));
      for (int i = 0; i < 600 && !isRemade.get(); i++) {
        consumer.pollBatch(
            Duration.ofMillis(100),
            jobs -> {
              if (!isRemade.getAndSet(true)) {
                Threads.submit(remake).get();
              }
              return new BitSet();
            });
      }
      if (!restarts) {
        pollUntil(consumer, guard, false, () -> events.contains("new7"));
      }
    }
    if (restarts) {
      try (var consumer = consumer(guard)) {
        pollUntil(consumer, guard, false, () -> events.contains("new7"));
      }
    }
    assertThat(events).containsAll(values);
  }

  /**
   * The old topic's last commit reaches the new one, and its consumer does nothing more. An owner
   * in between may commit the group's offset again, as a Spring listener does after an outage.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneWhoseConsumerDiesJustAfterItsCommit(boolean isCommittedAgain) throws Exception {
    Ticket ticket = cluster.grant("free", topic);
    producer.sendAll(List.of(job(ticket, "a"), job(ticket, "b"), job(ticket, "c")));
    try (var consumer = consumer(guard)) {
      pollUntil(consumer, guard, false, () -> events.contains("c"));
    }
    var last = admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata().get();
    List<String> values = IntStream.range(0, 8).mapToObj(i -> "new" + i).toList();
    var unused = remakeWith(ticket, values);
    // The group forgets a deleted topic's offsets a moment later.
    await()
        .until(() ->
            admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata().get().isEmpty());
    admin.alterConsumerGroupOffsets(topic, last).all().get();
    if (isCommittedAgain) {
      commitAgain(Set.of(new TopicPartition(topic, 0)));
    }

    try (var consumer = consumer(guard)) {
      pollUntil(consumer, guard, false, () -> events.contains("new7"));
    }

    assertThat(events).as("the next owner's jobs").containsAll(values);
  }

  /** An error handler goes back to a job that it was given before the topic was made again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSeekToAnEarlierTopicsOffsetSkipsNoJob(boolean putsAPollBack) throws Exception {
    Ticket ticket = cluster.grant("free", topic);
    producer.sendAll(List.of(job(ticket, "a"), job(ticket, "b"), job(ticket, "c")));
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            kafka.address(),
            "group.id",
            topic,
            "enable.auto.commit",
            false,
            "auto.offset.reset",
            "earliest",
            "metadata.max.age.ms",
            500,
            "allow.auto.create.topics",
            false,
            EncryptedRecords.KEY_RING_CONFIG,
            cluster.keyRing());
    var text = new StringDeserializer();
    var opening =
        new KeptJobs.Deserializers<String, String>(
            new Decrypting<>(guard, settings, text, true, Set.of()).complete(settings),
            new Decrypting<>(guard, settings, text, false, Set.of()).complete(settings));
    var bare = Surroundings.REAL.consumer(settings, opening);
    var partition = new TopicPartition(topic, 0);
    Duration step = Duration.ofMillis(100);
    try (var owner = new KeptJobs<>(guard, bare, settings, opening, any -> false).consumer()) {
      owner.assign(List.of(partition));
      await()
          .pollInSameThread()
          .until(() -> owner.poll(step) != null && owner.position(partition) == 3);
      owner.pause(List.of(partition));
      var unused = remakeWith(ticket, IntStream.range(0, 8).mapToObj(i -> "new" + i).toList());
      await()
          .pollInSameThread()
          .until(() -> owner.poll(step).isEmpty() && owner.position(partition) == 0);
      owner.resume(List.of(partition));
      if (putsAPollBack) {
        await().pollInSameThread().until(() -> !owner.poll(step).isEmpty());
        owner.seek(partition, 0);
      }
      owner.seek(partition, 2);
      await()
          .pollInSameThread()
          .until(() -> {
            owner.poll(step).forEach(job -> events.add(job.value()));
            return events.contains("new7");
          });
      assertThat(events).contains("new0", "new1");

      assertThat(owner.poll(step)).isEmpty();
      owner.seek(partition, 1);
      owner.seek(partition, 5);
      assertThat(owner.position(partition)).as("a seek in the new topic").isEqualTo(5);
    }
  }

  private void commitAgain(Set<TopicPartition> partitions) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", kafka.address(), "group.id", topic, "enable.auto.commit", false);
    var strings = new StringDeserializer();
    var bare = new KafkaConsumer<>(settings, strings, strings);
    try (var owner = new KeptJobs<>(guard, bare, settings, null, any -> false).consumer()) {
      owner.assign(partitions);
      owner.commitSync(owner.committed(partitions));
    }
  }

  @Test
  void norDoesOneThatRebalancesWhileItsTopicIsMissing() throws Exception {
    Ticket ticket = cluster.grant("free", topic);
    List<String> values = List.of("new0", "new1");
    Map<String, ?> settings =
        Map.of(
            "allow.auto.create.topics",
            false,
            "metadata.max.age.ms",
            500,
            "max.poll.interval.ms",
            300_000);
    try (var consumer = consumer(guard, settings)) {
      sendUntilItRuns(consumer, ticket, "old");
      admin.deleteTopics(List.of(topic)).all().get();
      pollUntil(consumer, guard, false, this::hasAnIdleMember);
      var unused = createWith(ticket, values);
      sendUntilItRuns(consumer, ticket, "later");
    }
    assertThat(events).as("the new topic's jobs").containsAll(values);
  }

  /** A producer that stayed open could have the broker create the topic. */
  private void sendUntilItRuns(GuardedConsumer<String, String> consumer, Ticket ticket, String job)
      throws Exception {
    var record = Ticketed.of(ticket, new ProducerRecord<>(topic, 0, "key", job));
    Map<String, Object> config = Map.of("bootstrap.servers", kafka.address());
    var strings = new StringSerializer();
    try (var own = new GuardedProducer<>(guard, config, strings, strings)) {
      pollUntil(
          consumer,
          guard,
          false,
          () -> {
            own.send(record);
            return events.contains(job);
          });
    }
  }

  private boolean hasAnIdleMember() throws Exception {
    var group = admin.describeConsumerGroups(List.of(topic)).all().get().get(topic);
    return group.groupState() == GroupState.STABLE
        && group.members().stream().allMatch(each -> each.assignment().topicPartitions().isEmpty());
  }

  private Object remakeWith(Ticket ticket, List<String> values) throws Exception {
    admin.deleteTopics(List.of(topic)).all().get();
    return createWith(ticket, values);
  }

  private Object createWith(Ticket ticket, List<String> values) throws Exception {
    await().until(() -> !admin.listTopics().names().get().contains(topic));
    var again = new NewTopic(topic, 2, (short) 1).configs(GuardedProducer.TOPIC_CONFIG);
    admin.createTopics(List.of(again)).all().get();
    return producer.sendAll(
        values.stream()
            .map(value -> new ProducerRecord<>(topic, 0, "key", value))
            .map(record -> Ticketed.of(ticket, record))
            .toList());
  }

  /** A guard to which every ticket is another cluster's. */
  private static Guard misled() {
    return (Guard)
        Proxy.newProxyInstance(
            Guard.class.getClassLoader(),
            new Class<?>[] {Guard.class},
            (unused, method, arguments) ->
                method.getName().equals("isForeign") ? true : method.invoke(guard, arguments));
  }

  @Test
  void retentionThatRemovesAKeptRecordCostsNoLaterJob() throws Exception {
    Ticket ticket = cluster.grant("retained", topic);
    plain.send(new ProducerRecord<>(topic, "bare")).get();
    sendAll(false, List.of(job(ticket, "a")));
    try (var consumer = consumer(guard)) {
      assertThatThrownBy(() -> pollUntil(consumer, guard, false, () -> false))
          .hasMessageStartingWith("cannot run offset 0 of");
      pollUntil(consumer, guard, false, () -> events.contains("a"));
    }
    sendAll(false, List.of(job(ticket, "b")));
    admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();
    try (var consumer = consumer(guard)) {
      pollUntil(consumer, guard, false, () -> events.contains("b"));
    }
    assertThat(events).containsExactly("a", "b");
    assertThat(committed()).isZero();
    passOver = true;
    try (var willing = consumer(guard)) {
      pollUntil(willing, guard, false, () -> committed() == 3);
    }
    assertThat(events).containsExactly("a", "b", "0 it has no fenceline-tickets header");
  }

  @Test
  void aRevokedRecordCannotBeReadFromItsTopic() throws Exception {
    producer.send(job(cluster.grant("kept", topic), "secret"));
    cluster.revoke("kept", topic);
    var text = new StringDeserializer();
    try (var reader =
        new KafkaConsumer<>(Map.of("bootstrap.servers", kafka.address()), text, text)) {
      reader.assign(List.of(new TopicPartition(topic, 0)));
      reader.seekToBeginning(reader.assignment());
      assertThat(reader.poll(Duration.ofSeconds(60)))
          .as("what a plain consumer reads")
          .noneMatch(record -> "secret".equals(record.value()));
    }
  }

  @Test
  void onlyAGuardedConsumerSeesValuesAndHeadersAndOnlyUntilTheirReceipt() throws Exception {
    for (String patient : List.of("dead", "live")) {
      Ticket ticket = cluster.grant(patient, topic);
      for (String key : Arrays.asList("key", null)) {
        for (String value : Arrays.asList("secret-" + patient, null)) {
          var record = new ProducerRecord<>(topic, key, value);
          record.headers().add("secret-name", ("secret-of-" + patient).getBytes(US_ASCII));
          producer.send(Ticketed.of(ticket, record));
        }
      }
    }
    assertThat(segments.resolve(topic + "-0/00000000000000000000.log"))
        .content(ISO_8859_1)
        .contains(EncryptedRecords.HEADER)
        .doesNotContain("secret");
    var raw = Topics.raw(kafka, topic);
    assertThat(raw).hasSize(8).noneMatch(Jobs::isDeletion).asString().doesNotContain("secret");
    assertThat(raw.get(1).value()).as("what compaction takes for a deletion").isNull();

    cluster.revoke("dead", topic);
    List<String> deserialized = new ArrayList<>();
    Deserializer<String> watched =
        (unused, bytes) -> {
          deserialized.add(new String(bytes, US_ASCII));
          return new String(bytes, US_ASCII);
        };
    var config = Map.of("bootstrap.servers", kafka.address(), "group.id", topic);
    try (var consumer =
        new GuardedConsumer<>(guard, config, watched, watched, List.of(topic), new Log())) {
      Guard.HandOver<ConsumerRecord<String, String>, RuntimeException> note =
          job -> {
            byte[] header = job.headers().lastHeader("secret-name").value();
            events.add(job.key() + " " + job.value() + " " + new String(header, US_ASCII));
          };
      Wait.until(
          "the jobs",
          Duration.ofMinutes(1),
          () -> consumer.poll(TICK, note) >= 0 && events.size() >= 8);
    }
    assertThat(deserialized).doesNotContain("secret-dead");
    assertThat(events)
        .containsExactly(
            "0 REVOKED",
            "1 REVOKED",
            "2 REVOKED",
            "3 REVOKED",
            "key secret-live secret-of-live",
            "key null secret-of-live",
            "null secret-live secret-of-live",
            "null null secret-of-live");
  }

  @Test
  void keysThatAreAddedUnderLoadAndReachTheConsumerLateLoseNoJob(@TempDir Path directory)
      throws Exception {
    Path writers = directory.resolve("writers");
    Path readers = directory.resolve("readers");
    try (var operator = Gate.exempt()) {
      KeyRingFile.create(writers);
      Files.copy(writers, readers);
    }
    Ticket ticket = cluster.grant("rotates", topic);
    var goesOn = new AtomicBoolean(true);
    var config = Map.of("bootstrap.servers", kafka.address(), KEY_RING_CONFIG, writers);
    var text = new StringSerializer();
    List<String> sent = new ArrayList<>();
    try (var sender = new GuardedProducer<>(guard, config, text, text)) {
      Future<?> load =
          Threads.submit(() -> {
            while (goesOn.get()) {
              var next =
                  IntStream.range(sent.size(), sent.size() + 20).mapToObj(i -> "" + i).toList();
              sender.sendAll(next.stream().map(value -> job(ticket, value)).toList());
              sent.addAll(next);
              Thread.sleep(TICK.toMillis());
            }
            return true;
          });
      try (var consumer = consumer(guard, Map.of(KEY_RING_CONFIG, readers))) {
        pollUntil(consumer, guard, true, () -> !events.isEmpty());
        for (int key = 0; key < 2; key++) {
          try (var operator = Gate.exempt()) {
            Files.copy(writers, readers, REPLACE_EXISTING);
          }
          pollUntil(consumer, guard, true, () -> !consumer.isPaused());
          try (var operator = Gate.exempt()) {
            KeyRingFile.addKey(writers);
          }
          pollUntil(consumer, guard, true, consumer::isPaused);
        }
      } finally {
        goesOn.set(false);
      }
      load.get();
    }
    assertThat(committed()).isEqualTo(events.size()).isLessThan(sent.size());
    try (var consumer = consumer(guard, Map.of(KEY_RING_CONFIG, writers))) {
      pollUntil(consumer, guard, true, () -> events.contains(sent.get(sent.size() - 1)));
    }
    assertThat(events.stream().distinct().toList()).isEqualTo(sent);
  }

  @Test
  void aPartitionThatWaitsForAKeyHoldsUpNoOther(@TempDir Path directory) throws Exception {
    String wide = topic + "-wide";
    var two = new NewTopic(wide, 2, (short) 1).configs(GuardedProducer.TOPIC_CONFIG);
    admin.createTopics(List.of(two)).all().get();
    Path other = directory.resolve("other");
    try (var operator = Gate.exempt()) {
      KeyRingFile.create(other);
    }
    Ticket ticket = cluster.grant("waits", topic);
    var text = new StringSerializer();
    var config = Map.of("bootstrap.servers", kafka.address(), KEY_RING_CONFIG, other);
    try (var stranger = new GuardedProducer<>(guard, config, text, text)) {
      stranger.send(Ticketed.of(ticket, new ProducerRecord<>(wide, 0, "key", "locked")));
    }
    passOver = true;
    var words = new StringDeserializer();
    var member = Map.of("bootstrap.servers", kafka.address(), "group.id", topic);
    try (var consumer =
        new GuardedConsumer<>(guard, member, words, words, List.of(wide), new Log())) {
      pollUntil(consumer, guard, false, consumer::isPaused);
      producer.send(Ticketed.of(ticket, new ProducerRecord<>(wide, 0, "key", "behind")));
      producer.send(Ticketed.of(ticket, new ProducerRecord<>(wide, 1, "key", "beside")));
      pollUntil(consumer, guard, false, () -> !events.isEmpty());
    }
    assertThat(events).containsExactly("beside");
  }

  @Test
  void aHeldJobStaysClosedAndRunsAfterTheLift() throws Exception {
    Ticket ticket = cluster.grant("held", topic);
    producer.send(job(ticket, "a"));
    var hold =
        cluster.client().hold(Targets.grant("held", TestCluster.APP, topic), "case", "doubt").get();
    Wait.until("the hold", Duration.ofMinutes(1), () -> !guard.findHeld(List.of(ticket)).isEmpty());
    passOver = true;
    try (var consumer = consumer(guard)) {
      pollUntil(consumer, guard, false, consumer::isPaused);
      assertThat(events).isEmpty();
      var lift = cluster.client().lift(hold.id(), "cleared");
      pollUntil(consumer, guard, false, () -> !events.isEmpty());
      lift.get();
    }
    assertThat(events).containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource({
    "false, true, classic",
    "true, true, consumer",
    "false, false, consumer",
    "true, false, classic"
  })
  void heldJobsBlockNoOtherKeyAndOutlastRestarts(boolean batch, boolean encrypted, String protocol)
      throws Exception {
    Ticket held = cluster.grant("held", topic);
    Ticket ended = cluster.grant("ended", topic);
    Ticket free = cluster.grant("free", topic);
    if (!encrypted) {
      plain.send(new ProducerRecord<>(topic, "older", null)).get();
    }
    sendAll(
        encrypted,
        List.of(
            job(held, "k", "k1"),
            job(free, "a", "a1"),
            job(free, "k", "k2"),
            job(ended, "e", "e1")));
    producer.delete(topic, "k");
    sendAll(encrypted, List.of(job(free, "a", "a2")));
    long hold = hold("held");
    var unused = hold("ended");
    var settings = Map.of("group.protocol", protocol, "max.poll.interval.ms", 300_000);
    try (var consumer = consumer(guard, settings)) {
      pollUntil(consumer, guard, batch, () -> events.contains("a2"));
    }
    events.remove("deleted older");
    assertThat(events).containsExactly("a1", "a2");
    int first = encrypted ? 0 : 1;
    assertThat(committed()).isEqualTo(first);

    events.clear();
    sendAll(encrypted, List.of(job(free, "k", "k3"), job(free, "a", "a3")));
    try (var restarted = consumer(guard, settings)) {
      pollUntil(restarted, guard, batch, () -> events.contains("a3"));
      cluster.revoke("ended", topic);
      pollUntil(restarted, guard, batch, () -> events.size() > 1);
      cluster.client().lift(hold, "cleared").get();
      pollUntil(restarted, guard, batch, () -> events.contains("k3"));
    }
    assertThat(events)
        .containsExactly("a3", (first + 3) + " REVOKED", "k1", "k2", "deleted k", "k3");
    assertThat(committed()).isEqualTo(first + 8);
  }

  @Test
  void veryManyHeldJobsMoveWithTheirPartition() throws Exception {
    Ticket free = cluster.grant("free", topic);
    Ticket held = Ticket.parse(cluster.client().grant(Grant.of("held", topic, "labs")).get());
    int jobs = 20_000;
    producer.sendAll(
        IntStream.range(0, jobs)
            .mapToObj(i -> job(i % 2 == 0 ? held : free, "k" + i % (jobs / 2), "" + i))
            .toList());
    producer.send(job(free, "end", "-1"));
    // A send whose answer was late is stored twice.
    List<String> stored = Topics.values(kafka, cluster, topic);
    var hold = cluster.client().hold(Targets.app(topic), "case", "doubt").join();
    var words = new StringDeserializer();
    var member = Map.of("bootstrap.servers", kafka.address(), "group.id", topic);
    try (var consumer =
        new GuardedConsumer<>(guard, member, words, words, List.of(topic), new Log())) {
      pollUntil(consumer, guard, true, () -> events.contains("-1"));
    }
    producer.send(job(free, "end", "-3"));
    try (var next = new GuardedConsumer<>(guard, member, words, words, List.of(topic), new Log())) {
      pollUntil(next, guard, true, () -> events.contains("-3"));
      cluster.client().lift(hold.id(), "cleared").get();
      pollUntil(next, guard, true, () -> !next.isPaused());
    }
    events.removeIf(value -> value.startsWith("-"));
    assertThat(events)
        .isEqualTo(
            stored.stream()
                .filter(value -> !value.startsWith("-"))
                .sorted(Comparator.comparing(value -> Integer.parseInt(value) % 2 == 0))
                .toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobThatCatchesAnothersHoldIsKept(boolean batch) throws Exception {
    Ticket own = cluster.grant("own", topic);
    Ticket other = cluster.grant("other", topic);
    producer.sendAll(List.of(job(own, "a", "needs"), job(own, "b", "free")));
    long hold = hold("other");
    Guard.HandOver<ConsumerRecord<String, String>, RuntimeException> careless =
        job -> {
          try {
            guard.check(List.of(job.value().equals("needs") ? other : own));
            events.add(job.value());
          } catch (Refused logged) {
            assertThat(logged.isHeld()).isTrue();
          }
        };
    GuardedConsumer.BatchHandler<String, String, RuntimeException> all =
        jobs -> {
          jobs.forEach(job -> careless.accept(job.uncheckedValue()));
          return new BitSet();
        };
    try (var consumer = consumer(guard)) {
      Callable<Boolean> poll =
          () -> (batch ? consumer.pollBatch(TICK, all) : consumer.poll(TICK, careless)) >= 0;
      Wait.until(
          "the other job", Duration.ofMinutes(1), () -> poll.call() && events.contains("free"));
      assertThat(consumer.isPaused()).as("whether a job is kept").isTrue();
      cluster.client().lift(hold, "cleared").get();
      Wait.until(
          "the kept job", Duration.ofMinutes(1), () -> poll.call() && events.contains("needs"));
    }
    assertThat(committed()).isEqualTo(2);
  }

  @Test
  void retentionThatRemovesAHeldJobCostsNoOther() throws Exception {
    outlastRetention(false);
    assertThat(events).containsSubsequence("a", "b", "second");
    assertThat(spareCopies()).as("copies of readable jobs").isZero();
  }

  @Test
  void aHeldJobOutlastsItsTopicsRetention() throws Exception {
    outlastRetention(true);
    assertThat(events).as("the jobs after the lift").containsExactly("a", "b", "first", "second");
    assertThat(spareCopies()).as("the copies that are left").isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void soDoManyWhileTheirConsumerRunsAndARevokedOneIsStillDropped(String protocol)
      throws Exception {
    Ticket held = cluster.grant("held", topic);
    List<String> values = IntStream.range(0, 100).mapToObj(i -> "v" + i).toList();
    producer.send(job(cluster.grant("ended", topic), "e", "ended"));
    producer.sendAll(values.stream().map(value -> job(held, "k", value)).toList());
    producer.delete(topic, "k");
    long end = producer.send(job(cluster.grant("free", topic), "a")).offset();
    long hold = hold("held");
    var unused = hold("ended");
    var settings =
        Map.of("group.protocol", protocol, "max.poll.records", 30, "max.poll.interval.ms", 300_000);
    try (var consumer = consumer(guard, settings)) {
      pollUntil(consumer, guard, false, () -> events.contains("a") && spareCopies() >= end);
      admin
          .deleteRecords(
              Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(end + 1)))
          .all()
          .get();
      cluster.revoke("ended", topic);
      pollUntil(consumer, guard, false, () -> events.contains("0 REVOKED"));
      events.clear();
      cluster.client().lift(hold, "cleared").get();
      pollUntil(consumer, guard, false, () -> committed() > end);
    }
    assertThat(events.stream().distinct())
        .containsExactlyElementsOf(Stream.concat(values.stream(), Stream.of("deleted k")).toList());
  }

  private long spareCopies() throws Exception {
    long count = 0;
    for (String name : admin.listTopics().names().get()) {
      if (name.startsWith(SpareCopies.prefixFor(topic))) {
        var partition = new TopicPartition(name, 0);
        count +=
            admin
                .listOffsets(Map.of(partition, OffsetSpec.latest()))
                .partitionResult(partition)
                .get()
                .offset();
        count -=
            admin
                .listOffsets(Map.of(partition, OffsetSpec.earliest()))
                .partitionResult(partition)
                .get()
                .offset();
      }
    }
    return count;
  }

  @Test
  void soDoesOneThatIsNotEncrypted() throws Exception {
    outlastRetention(false);
    assertThat(events).as("the jobs after the lift").contains("first");
  }

  @Test
  void aReceiptNamesATopicWhoseRevokedJobsStayReadable() throws Exception {
    try (var listing = leavingPlain()) {
      listing.send(job(cluster.grant("ann", topic), "a"));
      String components = cluster.revoke("ann", topic).components().toString();
      assertThat(components).contains("queue");
      assertThat(components).as("the receipt's components").contains(topic);
    }
  }

  @Test
  void suchATopicDoesNotPassForADeclaredComponentOfItsName() throws Exception {
    cluster.client().declare(List.of(new Declaration(topic, "", "finance", 1))).get();
    try (var listing = leavingPlain()) {
      listing.send(job(cluster.grant("ann", topic), "a"));
      assertThat(cluster.revoke("ann", topic).absent()).asString().contains(topic);
    } finally {
      cluster.client().declare(List.of()).get();
    }
  }

  @Test
  void suchATopicIsNamedForAsLongAsItsWriterAndAnEncryptedOneIsNot() throws Exception {
    String longest = topic + "x".repeat(200);
    var created = new NewTopic(longest, 1, (short) 1).configs(GuardedProducer.TOPIC_CONFIG);
    admin.createTopics(List.of(created)).all().get();
    var config =
        Map.<String, Object>of(
            "bootstrap.servers", kafka.address(), GuardedProducer.PLAIN_TOPICS_CONFIG, longest);
    var text = new StringSerializer();
    Ticket ticket = cluster.grant("ann", topic);
    try (Guard writer = cluster.addHost("plain").guard("writer")) {
      try (var listing = new GuardedProducer<>(writer, config, text, text)) {
        listing.send(job(ticket, "encrypted"));
        writer.run(ticket, permit -> listing.send(new ProducerRecord<>(longest, "plain")));
      }
      assertThat(cluster.revoke("ann", topic).components())
          .filteredOn(each -> each.name().contains(topic))
          .singleElement()
          .extracting("name", "owner", "enforcement")
          .containsExactly(
              "topic:" + longest.substring(0, 119) + "...", "writer", "unencrypted-topic");
    }
    await().until(() -> !cluster.revoke("ann", topic).components().toString().contains(topic));
  }

  /** MirrorMaker gives a mirror its topic's own settings, and each record its timestamp. */
  @Test
  @KnownBug(name = "mirror-maker-stops-on-guarded-topic", failsWith = "the mirror's answer")
  void aMirrorTakesAJobThatIsAMinuteOld() throws Exception {
    String mirror = "east." + topic;
    var created = new NewTopic(mirror, 1, (short) 1).configs(GuardedProducer.TOPIC_CONFIG);
    admin.createTopics(List.of(created)).all().get();
    long sent = producer.send(job(cluster.grant("ann", topic), "a")).timestamp() - 60_000;
    var copy = new ProducerRecord<String, String>(mirror, 0, sent, null, "a");
    assertThat(catchThrowable(() -> plain.send(copy).get())).as("the mirror's answer").isNull();
  }

  private void outlastRetention(boolean encrypted) throws Exception {
    if (!encrypted) {
      plain.send(new ProducerRecord<>(topic, "older", null)).get();
    }
    Ticket held = cluster.grant("held", topic);
    Ticket free = cluster.grant("free", topic);
    sendAll(encrypted, List.of(job(held, "first"), job(held, "second"), job(free, "a")));
    long hold = hold("held");
    try (var consumer = consumer(guard)) {
      pollUntil(consumer, guard, false, () -> events.contains("a"));
    }
    sendAll(encrypted, List.of(job(free, "b")));
    admin
        .deleteRecords(
            Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(encrypted ? 1 : 2)))
        .all()
        .get();
    try (var consumer = consumer(guard)) {
      pollUntil(consumer, guard, false, () -> events.contains("b"));
      cluster.client().lift(hold, "cleared").get();
      pollUntil(consumer, guard, false, () -> events.contains("second"));
    }
  }

  @Test
  void anInterceptorIsShownNoRevokedOrHeldJobAsADeletion() throws Exception {
    producer.sendAll(
        Stream.of("dead", "held", "live")
            .map(id -> job(cluster.grant(id, topic), id, id))
            .toList());
    cluster.revoke("dead", topic);
    long hold = hold("held");
    List<String> shown = new ArrayList<>();
    try (var consumer =
        consumer(
            guard,
            Map.of(
                "interceptor.classes",
                List.of(Watching.class),
                "shown",
                shown,
                "max.poll.interval.ms",
                300_000))) {
      pollUntil(consumer, guard, false, () -> events.contains("live"));
      cluster.client().lift(hold, "cleared").get();
      pollUntil(consumer, guard, false, () -> events.contains("held"));
    }
    assertThat(shown).containsOnly("live", "held");
    assertThat(events).containsExactly("0 REVOKED", "live", "held");
  }

  /** Adds each value to the list in the setting "shown". */
  public static final class Watching implements ConsumerInterceptor<String, String> {
    private List<String> shown = List.of();

    @Override
    public ConsumerRecords<String, String> onConsume(ConsumerRecords<String, String> polled) {
      polled.forEach(record -> shown.add(record.value()));
      return polled;
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    @SuppressWarnings("unchecked")
    public void configure(Map<String, ?> config) {
      shown = (List<String>) Objects.requireNonNull(config.get("shown"));
    }

    @Override
    public void close() {}
  }

  @Test
  void aNewTopicWhoseFirstRecordIsADeletionIsEncrypted() throws Exception {
    producer.delete(topic, "key");
    producer.send(job(cluster.grant("ann", topic), "secret"));
    assertThat(Topics.raw(kafka, topic).toString()).doesNotContain("secret");
  }

  @Test
  void aCensusCountsRevokedRecordsTooSinceAReaderWouldWaitAtThem() throws Exception {
    for (String patient : List.of("live", "held", "dead")) {
      Ticket ticket = cluster.grant(patient, topic);
      producer.sendAll(
          List.of(job(ticket, "value"), job(ticket, "key", "value"), job(ticket, "key", null)));
    }
    producer.delete(topic, "key");
    cluster.revoke("dead", topic);
    var unused = hold("held");
    var config = Map.of("bootstrap.servers", kafka.address());
    assertThat(TopicCensus.of(guard, config, topic).text())
        .endsWith(
            " "
                + Topics.raw(kafka, topic).stream().filter(each -> !Jobs.isDeletion(each)).count()
                + "\nend\n")
        .hasLineCount(4);
    assertThatThrownBy(() -> TopicCensus.of(guard, config, "mistyped"))
        .hasMessage("there is no topic mistyped");
  }

  @Test
  void aCensusMissesNoRecordOfAProducerThatKeepsItsOldRing(@TempDir Path directory)
      throws Exception {
    Path file = directory.resolve("ring");
    KeyRing stale;
    try (var operator = Gate.exempt()) {
      KeyRingFile.create(file, cluster::grantKey);
      stale = KeyRing.of(KeyRingFile.read(file));
      KeyRingFile.addKey(file, cluster::grantKey);
    }
    var job = job(cluster.grant("late", topic), "value");
    Map<String, Object> config =
        Map.of("bootstrap.servers", kafka.address(), KEY_RING_CONFIG, stale);
    var text = new StringSerializer();
    try (var late = new GuardedProducer<>(guard, config, text, text)) {
      var leased = await().atMost(Duration.ofMinutes(1)).ignoreException(Refused.class);
      leased.until(() -> late.send(job).hasOffset());
      var counting = Map.of("bootstrap.servers", kafka.address(), KEY_RING_CONFIG, file.toString());
      var census =
          Threads.submit(() -> {
            cluster.retireOldestKey(file);
            return TopicCensus.of(guard, counting, topic).text();
          });
      leased.untilAsserted(
          () -> assertThatThrownBy(() -> late.send(job)).hasMessageContaining("is retired"));
      assertThat(census.get()).endsWith(" " + Topics.raw(kafka, topic).size() + "\nend\n");

      stale.update(KeyRingFile.read(file));
      leased.until(() -> late.send(job).hasOffset());
    }
  }

  /** Returns its id, once its receipt is complete. */
  private long hold(String patient) {
    return cluster
        .client()
        .hold(Targets.grant(patient, TestCluster.APP, topic), "case", "doubt")
        .join()
        .id();
  }

  @Test
  void aTopicWithOlderRecordsIsEncryptedOnItsOperatorsWord() throws Exception {
    Ticket ticket = cluster.grant("older", topic);
    var older = new ProducerRecord<String, String>(topic, "older");
    older.headers().add(Tickets.HEADER, ticket.toString().getBytes(US_ASCII));
    plain.send(older).get();
    assertThatThrownBy(() -> producer.send(job(ticket, "secret")))
        .hasMessageContainingAll(
            "fenceline-encrypted-" + topic, GuardedProducer.PLAIN_TOPICS_CONFIG);
    try (var listing = leavingPlain()) {
      listing.send(job(ticket, "before"));
      assertThat(listing.unprotectedTopics()).contains(topic);

      var mark = new NewTopic("fenceline-encrypted-" + topic, 1, (short) 1);
      admin.createTopics(List.of(mark)).all().get();
      Wait.until(
          "the producer to see the mark",
          Duration.ofMinutes(1),
          () -> {
            listing.send(job(ticket, "meanwhile"));
            return !listing.unprotectedTopics().contains(topic);
          });
      listing.send(job(ticket, "secret"));
    }
    assertThat(Topics.raw(kafka, topic).toString())
        .contains("older", "before")
        .doesNotContain("secret");
    try (var consumer = consumer(guard)) {
      pollUntil(consumer, guard, false, () -> events.contains("secret"));
    }
    assertThat(events.stream().distinct())
        .containsExactly("older", "before", "meanwhile", "secret");
  }

  @Test
  void aMirrorsCopyOpensAndAnAlteredOneIsSetAside() throws Exception {
    String source = topic + "-source";
    var created = new NewTopic(source, 1, (short) 1).configs(GuardedProducer.TOPIC_CONFIG);
    admin.createTopics(List.of(created)).all().get();
    Ticket dead = cluster.grant("dead", topic);
    cluster.revoke("dead", topic);
    producer.send(
        Ticketed.of(cluster.grant("ann", topic), new ProducerRecord<>(source, "ann", "a")));
    var config = Map.<String, Object>of("bootstrap.servers", kafka.address());
    try (var from =
            new KafkaConsumer<>(config, new StringDeserializer(), new ByteArrayDeserializer());
        var to = new KafkaProducer<>(config, new StringSerializer(), new ByteArraySerializer())) {
      from.assign(List.of(new TopicPartition(source, 0)));
      from.seekToBeginning(from.assignment());
      var stored = from.poll(Duration.ofMinutes(1)).iterator().next();
      stored.headers().add(Tickets.HEADER, dead.toString().getBytes(US_ASCII));
      for (String key : List.of("bob", "ann")) {
        to.send(new ProducerRecord<>(topic, null, key, stored.value(), stored.headers())).get();
      }
    }
    try (var consumer = consumer(guard)) {
      assertThatThrownBy(() -> pollUntil(consumer, guard, false, () -> false))
          .hasMessageContainingAll("cannot run offset 0", "is damaged, or belongs elsewhere");
      pollUntil(consumer, guard, false, () -> !events.isEmpty());
    }
    assertThat(events).containsExactly("a");
    assertThat(committed()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", " LATEST", "by_duration:PT1H"})
  void aGroupThatWouldStartAtTheEndIsRefused(String reset) {
    assertThatThrownBy(() -> consumer(guard, Map.of("auto.offset.reset", reset)))
        .hasMessageContaining("--to-latest");
  }

  /**
   * A mirror's or an operator's offset has no tag, or that of the commit which it was made from.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOffsetThatAToolHasSetIsTrusted(boolean copiesMetadata) throws Exception {
    Ticket ticket = cluster.grant("free", topic);
    producer.sendAll(List.of(job(ticket, "a"), job(ticket, "b"), job(ticket, "c")));
    try (var consumer = consumer(guard)) {
      pollUntil(consumer, guard, false, () -> events.contains("c"));
    }
    var first = new TopicPartition(topic, 0);
    var last = admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata().get();
    var unused = remakeWith(ticket, IntStream.range(0, 8).mapToObj(i -> "new" + i).toList());
    await()
        .until(() ->
            admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata().get().isEmpty());
    var moved = new OffsetAndMetadata(6, copiesMetadata ? last.get(first).metadata() : "");
    admin.alterConsumerGroupOffsets(topic, Map.of(first, moved)).all().get();

    try (var consumer = consumer(guard)) {
      pollUntil(consumer, guard, false, () -> events.contains("new7"));
    }

    assertThat(events).containsExactly("a", "b", "c", "new6", "new7");
  }

  /** With this protocol a seek waits for another thread, so an interrupt makes it fail. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRewindThatFailsLosesNoJob(boolean goOn) throws Exception {
    int partitions = 8;
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitions))).all().get();
    Ticket ticket = cluster.grant("rewind", topic);
    List<String> values = IntStream.range(0, partitions).mapToObj(Integer::toString).toList();
    producer.sendAll(
        IntStream.range(0, partitions)
            .mapToObj(i -> Ticketed.of(ticket, new ProducerRecord<>(topic, i, "key", "" + i)))
            .toList());
    var protocol = Map.of("group.protocol", "consumer");
    GuardedConsumer.BatchHandler<String, String, IOException> interrupted =
        unused -> {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException();
        };

    try (var consumer = consumer(guard, protocol)) {
      assertThatThrownBy(
              () -> {
                while (true) {
                  consumer.pollBatch(TICK, interrupted);
                }
              })
          .isInstanceOfAny(InterruptedIOException.class, InterruptException.class);
      assertThatThrownBy(() -> consumer.pollBatch(TICK, interrupted))
          .isInstanceOfAny(InterruptedIOException.class, InterruptException.class);
      assertThat(Thread.interrupted()).isTrue();
      if (goOn) {
        pollUntil(consumer, guard, true, () -> events.size() >= partitions);
      }
    }
    try (var successor = consumer(guard, protocol)) {
      pollUntil(successor, guard, true, () -> events.size() >= partitions);
    }
    assertThat(events).containsExactlyInAnyOrderElementsOf(values);
  }

  @Test
  void jobsAreCommittedBehindAnInterceptorThatDropsTheNextOffsets() throws Exception {
    Ticket ticket = cluster.grant("intercepted", topic);
    producer.sendAll(List.of(job(ticket, "a"), job(ticket, "b")));
    try (var consumer = consumer(guard, Map.of("interceptor.classes", Copying.class.getName()))) {
      pollUntil(consumer, guard, true, () -> events.size() >= 2);
    }
    assertThat(committed()).isEqualTo(2);
  }

  /** As interceptors are written for Kafka 3. */
  public static final class Copying implements ConsumerInterceptor<String, String> {
    @Override
    @SuppressWarnings({"deprecation", "removal"})
    public ConsumerRecords<String, String> onConsume(ConsumerRecords<String, String> polled) {
      return new ConsumerRecords<>(Maps.asMap(polled.partitions(), polled::records));
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void configure(Map<String, ?> config) {}

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecordWithoutTicketsStopsTheConsumerJustBeforeIt(boolean batch) throws Exception {
    producer.send(job(cluster.grant("good", topic), "a"));
    plain.send(new ProducerRecord<>(topic, "bare")).get();
    try (var consumer = consumer(guard)) {
      assertThatThrownBy(() -> pollUntil(consumer, guard, batch, () -> false))
          .hasMessage("cannot run offset 1 of %s-0: it has no fenceline-tickets header", topic);
    }
    assertThat(events).containsExactly("a");
    assertThat(committed()).isEqualTo(1);
  }

  @Test
  void anotherClustersJobIsNamedAndCanBePassedOver() throws Exception {
    var foreign = new ProducerRecord<String, String>(topic, "foreign");
    foreign.headers().add(Tickets.HEADER, new Ticket(1, 0, 0, 0).toString().getBytes(US_ASCII));
    plain.send(foreign).get();
    sendAll(false, List.of(job(cluster.grant("own", topic), "a")));
    passOver = true;
    try (var consumer = consumer(guard)) {
      pollUntil(consumer, guard, true, () -> events.size() >= 2);
    }
    assertThat(events).containsExactly("0 its ticket is from another cluster", "a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostWithoutALeaseCallsNoJobAnotherClusters(boolean batch) throws Exception {
    Ticket ticket = cluster.grant("recovered", topic);
    producer.sendAll(List.of(job(ticket, "a"), job(ticket, "b")));
    var hasMoved = new AtomicBoolean();
    var behind =
        (Guard)
            Proxy.newProxyInstance(
                Guard.class.getClassLoader(),
                new Class<?>[] {Guard.class},
                (unused, method, arguments) ->
                    switch (method.getName()) {
                      case "isForeign" -> !hasMoved.get();
                      case "hasLease" -> hasMoved.get();
                      default -> method.invoke(guard, arguments);
                    });
    passOver = true;
    try (var consumer = consumer(behind)) {
      pollUntil(consumer, guard, batch, () -> consumer.isPaused() || !events.isEmpty());
      hasMoved.set(true);
      pollUntil(consumer, guard, batch, () -> events.size() >= 2);
    }
    assertThat(events).containsExactly("a", "b");
  }

  /** The job waits in its serializer, or for the broker. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSendThatIsHeldUpIsNotStoredAfterTheReceipt(boolean stallBroker) throws Exception {
    var jobs =
        List.of(job(cluster.grant("late", topic), "a"), job(cluster.grant("valid", topic), "b"));
    var checked = new CompletableFuture<Boolean>();
    var resume = new CompletableFuture<Boolean>();
    Serializer<String> holding =
        (unused, value) -> {
          if (value != null && checked.complete(true)) {
            resume.join();
          }
          return value == null ? null : value.getBytes(US_ASCII);
        };
    var config = Map.of("bootstrap.servers", kafka.address());
    try (var held = new GuardedProducer<>(guard, config, new StringSerializer(), holding)) {
      Future<BitSet> leftOut = Threads.submit(() -> held.sendAll(jobs));
      try {
        checked.get(1, TimeUnit.MINUTES);
        if (stallBroker) {
          kafka.signal("STOP");
          resume.complete(true);
        }
        cluster.revoke("late", topic);
      } finally {
        resume.complete(true);
        kafka.signal("CONT");
      }
      assertThat(leftOut.get().stream()).containsExactly(0);
    }
    assertThat(Topics.values(kafka, cluster, topic)).containsOnly("b");
  }

  @Test
  void aFencedConsumerHandsOverNoBatch() throws Exception {
    TestHost host = cluster.addHost("fenced");
    Guard alone = host.guard("consumer");
    producer.sendAll(
        Stream.of("dead", "kept").map(id -> job(cluster.grant(id, topic), id)).toList());
    host.cutOff();
    cluster.revoke("dead", topic);
    GuardedConsumer.BatchHandler<String, String, RuntimeException> careless =
        jobs -> {
          jobs.forEach(job -> events.add(job.uncheckedValue().value()));
          return new BitSet();
        };
    try (var consumer = consumer(alone)) {
      var patient = await().pollInSameThread().atMost(Duration.ofMinutes(1));
      patient.until(() -> consumer.pollBatch(TICK, careless) > 0 || consumer.isPaused());
      assertThat(events).isEmpty();
      host.heal();
      // The revoke comes before the lease, and a poll between them would end at the revoked job.
      assertThat(alone.awaitLease(Duration.ofMinutes(1))).isTrue();
      patient.until(() -> consumer.pollBatch(TICK, careless) > 0);
    }
    assertThat(events).containsExactly("kept", "0 REVOKED");
  }

  /** The host is cut off too, so that no news of the revoke can come to its aid. */
  @Test
  @Tag("embedded-servers")
  void aLeaseFromBeforeAPauseThatTheClockMissedSendsNothing() throws Exception {
    var clock = new PausableClock();
    TestHost host = cluster.addHostOnClock("paused", clock);
    Guard guest = host.guard("producer");
    var revoked = job(cluster.grant("paused", topic), "late");
    var valid = job(cluster.grant("awake", topic), "valid");
    var config = Map.of("bootstrap.servers", kafka.address());
    var strings = new StringSerializer();
    try (var own = new GuardedProducer<>(guest, config, strings, strings)) {
      own.send(valid);
      clock.pause();
      host.cutOff();
      cluster.revoke("paused", topic);
      clock.resume();
      assertThat(guest.awaitLease(Duration.ZERO)).as("the lease looks live").isTrue();
      assertThatThrownBy(() -> own.send(revoked)).hasMessageStartingWith("lease expired");
      host.heal();
      await()
          .atMost(Duration.ofSeconds(30))
          .ignoreExceptions()
          .untilAsserted(() -> own.send(valid));
    }
    assertThat(Topics.values(kafka, cluster, topic)).containsOnly("valid");
  }

  @Test
  void aSendJoinsThePermitThatItIsUsedIn() throws Exception {
    Ticket reader = cluster.grant("reader", topic);
    Ticket own = cluster.grant("own", topic);
    var view = producer.asProducer();
    guard.run(reader, unused -> producer.send(new ProducerRecord<>(topic, "a")));
    guard.run(reader, unused -> view.send(new ProducerRecord<>(topic, "b")).get());
    guard.run(reader, unused -> producer.send(job(own, "c")));
    assertThatThrownBy(() -> producer.send(new ProducerRecord<>(topic, "d")))
        .hasMessageContaining("has no ticket");

    var unit = new UnitOfWork(guard);
    unit.add(List.of(reader));
    cluster.revoke("reader", topic);
    try (var unused = unit.makeCurrent()) {
      assertThatThrownBy(() -> producer.sendAll(List.of(job(own, "e"))))
          .hasMessageStartingWith("revoked");
      assertThatThrownBy(view.send(new ProducerRecord<>(topic, "f"))::get)
          .hasCauseInstanceOf(Refused.class);
    }
    assertThat(Topics.records(kafka, cluster, topic))
        .map(record -> record.value() + Jobs.of(guard, record).tickets())
        .containsExactly("a" + List.of(reader), "b" + List.of(reader), "c" + List.of(own));
  }

  @Test
  void aSendThatNoDeadlineWouldHoldIsRefused() throws Exception {
    Ticket ticket = cluster.grant("unsafe", topic);
    String loose = topic + "-loose";
    admin.createTopics(List.of(new NewTopic(loose, 1, (short) 1))).all().get();
    assertThatThrownBy(() -> producer.send(Ticketed.of(ticket, new ProducerRecord<>(loose, "a"))))
        .hasMessageContaining("--add-config message.timestamp.before.max.ms=1000");

    var dated = new ProducerRecord<>(topic, null, Long.MAX_VALUE, "key", "a");
    assertThatThrownBy(() -> producer.send(Ticketed.of(ticket, dated)))
        .hasMessageContaining("timestamp holds its deadline");
    assertThat(Topics.values(kafka, cluster, topic)).isEmpty();
  }

  @Test
  void automaticCommitsAreRefused() {
    var strings = new StringDeserializer();
    var config = Map.of("enable.auto.commit", "true");
    assertThatThrownBy(
            () -> new GuardedConsumer<>(guard, config, strings, strings, List.of(), new Log()))
        .hasMessageContaining("enable.auto.commit must be off");
  }

  private final class Log implements Skipped<String, String> {
    @Override
    public void revoked(TopicPartition partition, long offset, Refused reason) {
      events.add(offset + " " + reason.reason());
    }

    @Override
    public void unreadable(ConsumerRecord<String, String> record, IllegalArgumentException cause) {
      if (!passOver) {
        Skipped.super.unreadable(record, cause);
      }
      events.add(record.offset() + " " + cause.getMessage());
    }

    @Override
    public void deleted(ConsumerRecord<String, String> marker) {
      events.add("deleted " + marker.key());
    }
  }

  private void pollUntil(
      GuardedConsumer<String, String> consumer, Guard owner, boolean batch, Callable<Boolean> done)
      throws Exception {
    Guard.HandOver<ConsumerRecord<String, String>, RuntimeException> note =
        record -> events.add(record.value());
    Batches.Attempt<ConsumerRecord<String, String>, RuntimeException> noteAll =
        jobs -> Ticketed.combine(jobs, all -> all).use(owner, all -> all.forEach(note::accept));
    Wait.until(
        "the consumer",
        Duration.ofSeconds(60),
        () -> {
          var unused =
              batch
                  ? consumer.pollBatch(TICK, jobs -> Batches.skippingRevoked(owner, jobs, noteAll))
                  : consumer.poll(TICK, note);
          return done.call();
        });
  }

  private GuardedConsumer<String, String> consumer(Guard owner) {
    return consumer(owner, Map.of());
  }

  private GuardedConsumer<String, String> consumer(Guard owner, Map<String, ?> more) {
    var strings = new StringDeserializer();
    Map<String, Object> config = new HashMap<>();
    config.putAll(
        Map.of(
            "bootstrap.servers",
            kafka.address(),
            "group.id",
            topic,
            "max.poll.interval.ms",
            3_000));
    config.putAll(more);
    return new GuardedConsumer<>(owner, config, strings, strings, List.of(topic), new Log());
  }

  private Ticketed<ProducerRecord<String, String>> job(Ticket ticket, String value) {
    return Ticketed.of(ticket, new ProducerRecord<>(topic, value));
  }

  private Ticketed<ProducerRecord<String, String>> job(Ticket ticket, String key, String value) {
    return Ticketed.of(ticket, new ProducerRecord<>(topic, key, value));
  }

  private void sendAll(boolean encrypted, List<Ticketed<ProducerRecord<String, String>>> jobs)
      throws Exception {
    try (var listing = encrypted ? null : leavingPlain()) {
      (listing == null ? producer : listing).sendAll(jobs);
    }
  }

  private GuardedProducer<String, String> leavingPlain() {
    var config =
        Map.of("bootstrap.servers", kafka.address(), GuardedProducer.PLAIN_TOPICS_CONFIG, topic);
    return new GuardedProducer<>(guard, config, new StringSerializer(), new StringSerializer());
  }

  private List<String> members() throws Exception {
    var group = admin.describeConsumerGroups(List.of(topic)).all().get().get(topic);
    return group.members().stream().map(MemberDescription::consumerId).toList();
  }

  private long committed() throws Exception {
    var offsets = admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata().get();
    return offsets.get(new TopicPartition(topic, 0)).offset();
  }
}
