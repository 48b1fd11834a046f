package io.fenceline.example;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fenceline.api.ServerConfig;
import io.fenceline.base.Ticket;
import io.fenceline.client.Targets;
import io.fenceline.harness.Directories;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.awaitility.Awaitility;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * An import waits in Kafka while its grant is revoked, its data is purged, the deletion markers are
 * compacted away, everything restarts and the grant is made again. Then it is delivered.
 *
 * <p>The pipeline is given the usual defence as well, a marker that turns imports of a deleted row
 * away, so that the run without Fenceline is a fair one.
 */
final class LateImport {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String REVOKE_KEY = "the-revoke-of-the-held-import";
  private static final String MARKERS =
      """
      CREATE EXTENSION pageinspect;
      CREATE TABLE markers (id text PRIMARY KEY);
      GRANT SELECT ON markers TO pipeline;
      CREATE FUNCTION unless_deleted() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN RETURN CASE WHEN NEW.id IN (SELECT id FROM markers) THEN NULL ELSE NEW END; END';
      CREATE TRIGGER unless_deleted BEFORE INSERT ON observations_stored
        FOR EACH ROW EXECUTE FUNCTION unless_deleted()
      """;

  /** What readers got at each stage, and how long the import had been in Kafka. */
  record Outcome(
      List<String> imported,
      List<String> whileMarked,
      List<String> afterLateImport,
      List<String> afterNewImport,
      Duration held) {}

  record Both(Outcome guarded, Outcome unguarded) {}

  private final TestCluster cluster;
  private final Site site;
  private final boolean guarded;

  private LateImport(TestCluster cluster, Site site, boolean guarded) {
    this.cluster = cluster;
    this.site = site;
    this.guarded = guarded;
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("fenceline-late-import");
    Both both = runBoth(directory, Duration.ofMinutes(30));
    System.out.println("with Fenceline: " + both.guarded() + "\nwithout: " + both.unguarded());
    Directories.delete(directory);
    System.exit(both.guarded().afterLateImport().isEmpty() ? 0 : 1);
  }

  static Both runBoth(Path directory, Duration delay) throws Exception {
    try (var threads = Executors.newCachedThreadPool()) {
      Future<Outcome> with = threads.submit(() -> run(directory.resolve("with"), true, delay));
      Future<Outcome> without =
          threads.submit(() -> run(directory.resolve("without"), false, delay));
      return new Both(with.get(), without.get());
    }
  }

  private static Outcome run(Path directory, boolean guarded, Duration delay) throws Exception {
    try (var cluster = new TestCluster(Files.createDirectories(directory), 3);
        var site = new Site(directory, Program.of(guarded ? Pipeline.class : NoGuard.class), 1)) {
      return new LateImport(cluster, site, guarded).run(delay);
    }
  }

  private Outcome run(Duration delay) throws Exception {
    TestHost host = cluster.addHost("host");
    site.postgres.execute(MARKERS);
    site.createTopic("held");
    site.authorize(cluster, Site.READER, List.of("ann"));
    site.startOneOfEach(host);
    Ticket old = cluster.grant("ann", "labs");
    site.producer.send(Site.job("held", old, "old", "ann,labs,1")).get();
    Instant heldSince = Instant.now();
    List<String> imported = deliverHeld();

    cluster.client().revoke(Targets.grant("ann", TestCluster.APP, "labs"), REVOKE_KEY).await();
    // At once, since a node's own snapshots drop it after 11 to 30 s.
    for (ServerConfig node : cluster.nodes()) {
      await("the revoke in the log at first", () -> logHoldsRevoke(node));
    }
    purge(host);
    List<String> whileMarked = deliverHeld();
    site.producer.send(new ProducerRecord<>("imports", "old", null)).get();
    compactKafka();
    compactPostgres();
    compactFenceline();

    site.stopWorkers();
    site.kafka.restart();
    site.postgres.restart();
    cluster.restart();
    site.startOneOfEach(host);
    Ticket again = cluster.grant("ann", "labs");

    Thread.sleep(Duration.between(Instant.now(), heldSince.plus(delay)));
    Duration held = Duration.between(heldSince, Instant.now());
    List<String> afterLateImport = deliverHeld();
    site.producer.send(Site.job("imports", again, "new", "ann,labs,2")).get();
    return new Outcome(imported, whileMarked, afterLateImport, readWhenDrained(), held);
  }

  /** With Fenceline the workers' purgers delete. Without, it is done by hand, cache included. */
  private void purge(TestHost host) throws Exception {
    site.postgres.execute("INSERT INTO markers VALUES ('old')");
    if (!guarded) {
      site.postgres.execute("DELETE FROM observations; DELETE FROM summaries");
      site.workers.remove("cache").close();
      site.start("cache", "cache", host).awaitOutput("ready");
    }
    String rows = "SELECT (SELECT count(*) FROM observations) + (SELECT count(*) FROM summaries)";
    await("the purge", () -> site.postgres.number(rows) == 0);
  }

  /** The cleaner leaves the newest segment alone, so other keys' markers keep the log rolling. */
  private void compactKafka() throws Exception {
    require(keys("imports").contains("old"), "the marker is in Kafka at first");
    var settings =
        Map.of(
            "cleanup.policy", "compact",
            "segment.ms", "100",
            "delete.retention.ms", "100",
            "min.cleanable.dirty.ratio", "0");
    List<AlterConfigOp> changes = new ArrayList<>();
    settings.forEach((name, value) ->
        changes.add(new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET)));
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, "imports");
    site.admin.incrementalAlterConfigs(Map.of(topic, changes)).all().get();
    await(
        "Kafka's cleaner",
        () -> {
          site.producer.send(new ProducerRecord<>("imports", "other", null)).get();
          Thread.sleep(150);
          return !keys("imports").contains("old");
        });
  }

  /** Counts tuples in the tables' pages, whether live or dead. */
  private void compactPostgres() throws Exception {
    site.postgres.execute("DELETE FROM markers");
    String tuples =
        """
        SELECT count(*) FROM unnest('{markers,observations_stored,summaries_stored}'::text[]) AS name,
          generate_series(0, (pg_relation_size(name) / 8192)::int - 1) AS page,
          heap_page_items(get_raw_page(name, page)) WHERE lp_len > 0
        """;
    require(site.postgres.number(tuples) > 0, "dead tuples are on disk at first");
    await(
        "VACUUM",
        () -> {
          site.postgres.execute("VACUUM markers, observations_stored, summaries_stored");
          return site.postgres.number(tuples) == 0;
        });
  }

  private void compactFenceline() throws Exception {
    for (ServerConfig node : cluster.nodes()) {
      cluster.client().compact(node.name()).get();
    }
    for (ServerConfig node : cluster.nodes()) {
      await("the log to drop the revoke", () -> !logHoldsRevoke(node));
    }
  }

  /** Looks through a running node's Raft entries, and tries again if its files move meanwhile. */
  private static boolean logHoldsRevoke(ServerConfig node) {
    String path = node.data().resolve("raft/data/entries").toString();
    Callable<Boolean> search =
        () -> {
          try (RocksDB entries = RocksDB.openReadOnly(path);
              RocksIterator entry = entries.newIterator()) {
            entry.seekToFirst();
            while (entry.isValid() && !new String(entry.value(), ISO_8859_1).contains(REVOKE_KEY)) {
              entry.next();
            }
            entry.status();
            return entry.isValid();
          }
        };
    return Awaitility.await().ignoreException(RocksDBException.class).until(search, _ -> true);
  }

  /** Passes the held message on unchanged. */
  private List<String> deliverHeld() throws Exception {
    var held = records("held").getFirst();
    site.producer
        .send(new ProducerRecord<>("imports", null, held.key(), held.value(), held.headers()))
        .get();
    return readWhenDrained();
  }

  private List<String> readWhenDrained() throws Exception {
    await("the queues to drain", site::isDrained);
    return site.readable("ann");
  }

  private List<String> keys(String topic) {
    return records(topic).stream().map(ConsumerRecord::key).toList();
  }

  private List<ConsumerRecord<String, String>> records(String topic) {
    Map<String, Object> config =
        Map.of("bootstrap.servers", site.kafka.address(), "fetch.max.wait.ms", 10);
    var partition = new TopicPartition(topic, 0);
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      while (consumer.position(partition) < end) {
        consumer.poll(Duration.ofMillis(100)).forEach(records::add);
      }
    }
    return records;
  }

  private static void await(String what, Callable<Boolean> condition) throws Exception {
    Wait.until(what, PATIENCE, condition);
  }

  private static void require(boolean condition, String expected) {
    if (!condition) {
      throw new AssertionError("expected that " + expected);
    }
  }
}
