package io.fenceline.example;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import io.fenceline.client.Grant;
import io.fenceline.data.Tickets;
import io.fenceline.harness.Child;
import io.fenceline.harness.FreePorts;
import io.fenceline.jdbc.Protection;
import io.fenceline.kafka.GuardedProducer;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestHost;
import io.fenceline.testkit.TestKafka;
import io.fenceline.testkit.TestPostgres;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** A throwaway Kafka and PostgreSQL on loopback, and the pipeline's processes. */
final class Site implements AutoCloseable {
  static final List<String> ROLES = List.of("importer", "viewer", "cache", "exporter");

  /** The app that reads, unless another is named. */
  static final String READER = "diary";

  final TestKafka kafka;
  final TestPostgres postgres;
  final Admin admin;
  final KafkaProducer<String, String> producer;
  final Map<String, Child> workers = new LinkedHashMap<>();
  final int cachePort = FreePorts.one();
  final int exportPort = FreePorts.one();

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Path directory;
  private final Program program;
  private final int partitions;
  private int starts;

  Site(Path directory, Program program, int partitions) throws Exception {
    this.directory = directory;
    this.program = program;
    this.partitions = partitions;
    kafka = new TestKafka(directory.resolve("kafka"));
    postgres = new TestPostgres();
    try (var schema = Objects.requireNonNull(Site.class.getResourceAsStream("/schema.sql"))) {
      postgres.execute(Protection.script());
      postgres.execute(new String(schema.readAllBytes(), UTF_8));
    }
    Map<String, Object> config = Map.of("bootstrap.servers", kafka.address());
    admin = Admin.create(config);
    producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    createTopic("imports");
    createTopic("changes", GuardedProducer.TOPIC_CONFIG);
  }

  /** An import, as the system upstream of the pipeline would queue it. */
  static ProducerRecord<String, String> job(String topic, Ticket ticket, String id, String value) {
    var record = new ProducerRecord<>(topic, id, value);
    record.headers().add(Tickets.HEADER, ticket.toString().getBytes(US_ASCII));
    return record;
  }

  void createTopic(String name) throws ExecutionException, InterruptedException {
    createTopic(name, Map.of());
  }

  private void createTopic(String name, Map<String, String> config)
      throws ExecutionException, InterruptedException {
    admin
        .createTopics(List.of(new NewTopic(name, partitions, (short) 1).configs(config)))
        .all()
        .get();
  }

  /** Starts a worker, in place of any earlier one of that name. */
  Child start(String role, String name, TestHost host) throws IOException {
    Child worker =
        Child.start(
            directory.resolve(name + "." + ++starts + ".log"),
            program.command(
                role,
                name,
                host.directory(),
                kafka.address(),
                TestPostgres.url(postgres.port(), "pipeline"),
                role.equals("cache") ? cachePort : exportPort));
    Child earlier = workers.put(name, worker);
    if (earlier != null) {
      earlier.close();
    }
    return worker;
  }

  void startOneOfEach(TestHost host) throws Exception {
    for (String role : ROLES) {
      start(role, role, host);
    }
    for (Child worker : workers.values()) {
      worker.awaitOutput("ready");
    }
  }

  void stopWorkers() {
    workers.values().forEach(Child::close);
    workers.clear();
  }

  /** The records that the topic's workers have yet to finish with. */
  long backlog(String topic) throws ExecutionException, InterruptedException {
    var done = admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata().get();
    var latest =
        IntStream.range(0, partitions)
            .boxed()
            .collect(Collectors.toMap(i -> new TopicPartition(topic, i), _ -> OffsetSpec.latest()));
    long backlog = 0;
    for (var end : admin.listOffsets(latest).all().get().entrySet()) {
      var committed = done.get(end.getKey());
      backlog += end.getValue().offset() - (committed == null ? 0 : committed.offset());
    }
    return backlog;
  }

  boolean isDrained() throws ExecutionException, InterruptedException {
    return backlog("imports") == 0 && backlog("changes") == 0;
  }

  /** Grants an app these patients' records, and stores its tickets, as a consent screen would. */
  void authorize(TestCluster cluster, String app, List<String> patients) throws Exception {
    List<Grant> grants = patients.stream().map(patient -> Grant.of(patient, app, "read")).toList();
    List<String> tickets = cluster.client().grantBatch(grants, true).get().tickets();
    String sql = "INSERT INTO readers SELECT ?, * FROM unnest(?, ?)";
    try (Connection connection = DriverManager.getConnection(postgres.url());
        PreparedStatement insert = connection.prepareStatement(sql)) {
      insert.setString(1, app);
      insert.setObject(2, patients.toArray(String[]::new));
      insert.setObject(3, tickets.toArray(String[]::new));
      insert.execute();
    }
  }

  HttpResponse<String> get(int port, String patient) throws IOException, InterruptedException {
    return get(port, READER, patient);
  }

  HttpResponse<String> get(int port, String app, String patient)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/" + patient))
            .header("App", app);
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  /** All that the exporter and the cache give out about a patient. */
  List<String> readable(String patient) throws IOException, InterruptedException {
    return (get(exportPort, patient).body() + get(cachePort, patient).body()).lines().toList();
  }

  @Override
  public void close() throws IOException {
    stopWorkers();
    http.shutdownNow();
    producer.close();
    admin.close();
    kafka.close();
    postgres.close();
  }
}
