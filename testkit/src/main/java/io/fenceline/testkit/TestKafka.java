package io.fenceline.testkit;

import io.fenceline.base.FreePorts;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * One real Kafka broker in a process of its own, with a log cleaner that runs often. The caller
 * puts {@code org.apache.kafka:kafka_2.13} on the class path.
 */
public final class TestKafka implements AutoCloseable {
  private static final String CONFIG =
      """
      process.roles=broker,controller
      node.id=1
      listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
      controller.listener.names=CONTROLLER
      controller.quorum.voters=1@127.0.0.1:%2$d
      log.dirs=%3$s
      offsets.topic.replication.factor=1
      offsets.topic.num.partitions=1
      group.initial.rebalance.delay.ms=0
      log.cleaner.backoff.ms=100
      log.initial.task.delay.ms=0
      log.cleaner.dedupe.buffer.size=8388608
      """;

  private final Path directory;
  private final int port;
  private Child broker;

  /** Formats a new directory and starts the broker in it. */
  public TestKafka(Path directory) throws Exception {
    this.directory = Files.createDirectories(directory);
    port = FreePorts.one();
    Files.writeString(config(), CONFIG.formatted(port, FreePorts.one(), directory.resolve("data")));
    var format = List.of("format", "-t", "fenceline-test-kafka-A", "-c", config());
    try (Child tool =
        Child.java(directory.resolve("format.log"), "kafka.tools.StorageTool", format.toArray())) {
      tool.finish();
    }
    broker = launch();
  }

  /** The value for {@code bootstrap.servers}. */
  public String address() {
    return "127.0.0.1:" + port;
  }

  /** Shuts the broker down, and starts it again on the same data and port. */
  public void restart() throws Exception {
    broker.process().destroy();
    broker.process().waitFor();
    broker.close();
    broker = launch();
  }

  /** Sends the broker a signal by its name, such as STOP or CONT. */
  public void signal(String name) throws IOException, InterruptedException {
    broker.signal(name);
  }

  @Override
  public void close() {
    broker.close();
  }

  private Path config() {
    return directory.resolve("server.properties");
  }

  private Child launch() throws Exception {
    Child child = Child.java(directory.resolve("broker.log"), "kafka.Kafka", config());
    child.await("Kafka to listen", this::listens);
    return child;
  }

  private boolean listens() throws IOException {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (ConnectException notYet) {
      return false;
    }
  }
}
