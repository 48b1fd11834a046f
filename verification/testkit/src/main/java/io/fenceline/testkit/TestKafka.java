package io.fenceline.testkit;

import io.fenceline.harness.Child;
import io.fenceline.harness.FaultProxy;
import io.fenceline.harness.FreePorts;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Real Kafka brokers, each in a process of its own, with a log cleaner that runs often. They are
 * numbered from 1, and the first is also the controller. The caller puts {@code
 * org.apache.kafka:kafka_2.13} on the class path.
 */
public final class TestKafka implements AutoCloseable {
  private static final String CONFIG =
      """
      node.id=%d
      process.roles=%s
      listeners=%s
      controller.listener.names=CONTROLLER
      controller.quorum.voters=1@127.0.0.1:%d
      log.dirs=%s
      offsets.topic.replication.factor=1
      offsets.topic.num.partitions=1
      group.initial.rebalance.delay.ms=0
      log.cleaner.backoff.ms=100
      log.initial.task.delay.ms=0
      log.cleaner.dedupe.buffer.size=8388608
      """;

  private final List<Broker> brokers = new ArrayList<>();

  /** Formats a new directory and starts one broker in it. */
  public TestKafka(Path directory) throws Exception {
    this(directory, List.of(Duration.ZERO));
  }

  /**
   * Starts a broker for each clock. One that is wrong needs Debian's {@code libfaketime}.
   *
   * @param clockErrors how far each broker's wall clock is ahead, in whole seconds
   */
  public TestKafka(Path directory, List<Duration> clockErrors, String... javaOptions)
      throws Exception {
    this(directory, broker -> "", clockErrors, javaOptions);
  }

  /** One broker that follows access rules, and allows whatever has none. */
  public static TestKafka withAccessRules(Path directory) throws Exception {
    String settings =
        """
        authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
        allow.everyone.if.no.acl.found=true
        """;
    return new TestKafka(directory, broker -> settings, List.of(Duration.ZERO));
  }

  /**
   * Two brokers, of which the second reaches the controller only through the proxy. That takes a
   * listener of its own, since a broker follows the address that the controller advertises.
   *
   * @param target the free port to which the proxy leads
   */
  public static TestKafka withSecondBrokerBehind(FaultProxy proxy, int target, Path directory)
      throws Exception {
    String both =
        "listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,FAR:PLAINTEXT\n";
    Function<Broker, String> own =
        broker ->
            broker.id == 1
                ? """
                listeners=%1$s,FAR://127.0.0.1:%2$d
                advertised.listeners=%1$s,FAR://%3$s
                controller.listener.names=CONTROLLER,FAR
                """
                    .formatted(broker.listeners, target, proxy.address())
                : """
                controller.listener.names=FAR
                controller.quorum.voters=1@%s
                """
                    .formatted(proxy.address());
    return new TestKafka(
        directory, broker -> both + own.apply(broker), List.of(Duration.ZERO, Duration.ZERO));
  }

  private TestKafka(
      Path directory,
      Function<Broker, String> settings,
      List<Duration> clockErrors,
      String... javaOptions)
      throws Exception {
    int controllerPort = FreePorts.one();
    for (Duration error : clockErrors) {
      int id = brokers.size() + 1;
      Path own = id == 1 ? directory : directory.resolve("broker-" + id);
      var broker = new Broker(Files.createDirectories(own), id, controllerPort, error, javaOptions);
      Files.writeString(broker.config, settings.apply(broker), StandardOpenOption.APPEND);
      brokers.add(broker);
    }
    startAll();
  }

  /** The value for {@code bootstrap.servers}. */
  public String address() {
    return brokers.stream().map(each -> "127.0.0.1:" + each.port).collect(Collectors.joining(","));
  }

  /** Shuts the brokers down, and starts them again on the same data and ports. */
  public void restart() throws Exception {
    for (int i = brokers.size() - 1; i >= 0; i--) {
      Broker broker = brokers.get(i);
      broker.child.process().destroy();
      broker.child.process().waitFor();
      broker.child.close();
    }
    startAll();
  }

  /** Sends the first broker a signal by its name, such as STOP or CONT. */
  public void signal(String name) throws IOException, InterruptedException {
    signal(1, name);
  }

  public void signal(int broker, String name) throws IOException, InterruptedException {
    brokers.get(broker - 1).child.signal(name);
  }

  @Override
  public void close() {
    brokers.forEach(broker -> broker.child.close());
  }

  private void startAll() throws Exception {
    for (Broker broker : brokers) {
      broker.start();
    }
    for (Broker broker : brokers) {
      broker.child.await("Kafka to listen", broker::listens);
    }
  }

  private static final class Broker {
    final int port = Fixtures.port();
    final int id;
    final String listeners;
    final Path config;
    final Duration clockError;
    final List<String> javaOptions;

    @SuppressWarnings("NullAway.Init") // TestKafka's constructor starts it.
    Child child;

    Broker(Path directory, int id, int controllerPort, Duration clockError, String... javaOptions)
        throws Exception {
      this.javaOptions = List.of(javaOptions);
      this.clockError = clockError;
      config = directory.resolve("server.properties");
      this.id = id;
      String roles = id == 1 ? "broker,controller" : "broker";
      String controller = id == 1 ? ",CONTROLLER://127.0.0.1:" + controllerPort : "";
      listeners = "PLAINTEXT://127.0.0.1:" + port + controller;
      Files.writeString(
          config,
          CONFIG.formatted(id, roles, listeners, controllerPort, directory.resolve("data")));
      Object[] format = {"format", "-t", "fenceline-test-kafka-A", "-c", config};
      try (Child tool =
          Child.java(directory.resolve("format.log"), "kafka.tools.StorageTool", format)) {
        tool.finish();
      }
    }

    void start() throws IOException {
      List<String> command = new ArrayList<>();
      if (!clockError.isZero()) {
        // The loader puts the machine's library directory in place of $LIB.
        command.addAll(List.of("env", "LD_PRELOAD=/usr/$LIB/faketime/libfaketime.so.1"));
        command.add("FAKETIME=%+d".formatted(clockError.toSeconds()));
        command.addAll(List.of("FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"));
      }
      int java = command.size();
      command.addAll(Child.javaCommand("kafka.Kafka", config));
      command.addAll(java + 1, javaOptions);
      child = Child.start(config.resolveSibling("broker.log"), command);
    }

    boolean listens() throws IOException {
      try (var unused = new Socket(InetAddress.getLoopbackAddress(), port)) {
        return true;
      } catch (ConnectException notYet) {
        return false;
      }
    }
  }
}
