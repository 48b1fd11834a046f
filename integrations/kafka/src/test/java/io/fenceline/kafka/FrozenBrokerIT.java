package io.fenceline.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.ObjectReference;
import com.sun.jdi.StringReference;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.EventSet;
import io.fenceline.data.Ticketed;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.harness.FreePorts;
import io.fenceline.harness.Wait;
import io.fenceline.testkit.TestCluster;
import io.fenceline.testkit.TestKafka;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No signal can be aimed between a broker's check and its write, so a debugger stops it there. */
class FrozenBrokerIT {
  private static final String TOPIC = "frozen";
  private static final long PATIENCE_MILLIS = 60_000;

  @Test
  void aBrokerThatFreezesAfterItsCheckStoresALateJobThatNoConsumerReads(@TempDir Path directory)
      throws Exception {
    int port = FreePorts.one();
    String debugged =
        "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:" + port;
    try (var kafka = new TestKafka(directory.resolve("kafka"), List.of(Duration.ZERO), debugged);
        var cluster = new TestCluster(directory, 1)) {
      Map<String, Object> config = Map.of("bootstrap.servers", kafka.address());
      try (var admin = Admin.create(config)) {
        var topic = new NewTopic(TOPIC, 1, (short) 1).configs(GuardedProducer.TOPIC_CONFIG);
        admin.createTopics(List.of(topic)).all().get();
      }
      VirtualMachine broker = attach(port);
      var guard = cluster.addHost("host").guard("sender");
      var text = new StringSerializer();
      try (var producer = new GuardedProducer<>(guard, config, text, text);
          var debugger = Gate.exempt()) {
        var ticket = cluster.grant("late", TOPIC);
        producer.send(Ticketed.of(ticket, new ProducerRecord<>(TOPIC, "in time")));
        stopAtEachWrite(broker);
        var late =
            List.of(Ticketed.of(ticket, new ProducerRecord<String, String>(TOPIC, "too late")));
        var sending = new FutureTask<>(() -> producer.sendAll(late));
        new Thread(sending).start();
        awaitWriteToTopic(broker);
        cluster.revoke("late", TOPIC);
        broker.dispose();
        sending.get();
      }
      assertThat(Topics.values(kafka, cluster, TOPIC))
          .as("what the keys alone would open")
          .contains("in time", "too late");
      assertThat(Topics.raw(kafka, TOPIC)).noneMatch(record -> record.value().contains("too late"));
      assertThat(guardedValues(guard, kafka)).containsOnly("REVOKED");
    }
  }

  private static List<String> guardedValues(Guard guard, TestKafka kafka) throws Exception {
    int stored = Topics.raw(kafka, TOPIC).size();
    List<String> seen = new ArrayList<>();
    Skipped<String, String> skipped = (partition, offset, why) -> seen.add(why.reason().name());
    var config = Map.of("bootstrap.servers", kafka.address(), "group.id", TOPIC);
    var text = new StringDeserializer();
    try (var consumer = new GuardedConsumer<>(guard, config, text, text, List.of(TOPIC), skipped)) {
      Wait.until(
          "every record",
          Duration.ofMillis(PATIENCE_MILLIS),
          () -> {
            consumer.poll(Duration.ofMillis(20), job -> seen.add(job.value()));
            return seen.size() >= stored;
          });
    }
    return seen;
  }

  private static VirtualMachine attach(int port) throws Exception {
    var connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(each -> each.name().equals("com.sun.jdi.SocketAttach"))
            .findFirst()
            .orElseThrow();
    var arguments = connector.defaultArguments();
    arguments.get("hostname").setValue("127.0.0.1");
    arguments.get("port").setValue(String.valueOf(port));
    return connector.attach(arguments);
  }

  private static void stopAtEachWrite(VirtualMachine broker) {
    var records =
        broker.classesByName("org.apache.kafka.common.record.internal.FileRecords").get(0);
    var append = records.methodsByName("append").get(0);
    broker.eventRequestManager().createBreakpointRequest(append.location()).enable();
  }

  /** Returns with all of the broker's threads stopped. */
  private static void awaitWriteToTopic(VirtualMachine broker) throws Exception {
    while (true) {
      EventSet events = broker.eventQueue().remove(PATIENCE_MILLIS);
      assertThat(events).as("the broker's next write").isNotNull();
      if (events.eventIterator().next() instanceof BreakpointEvent write) {
        ObjectReference file = field(write.thread().frame(0).thisObject(), "file");
        if (((StringReference) field(file, "path")).value().contains("/" + TOPIC + "-0/")) {
          return;
        }
      }
      events.resume();
    }
  }

  private static ObjectReference field(ObjectReference object, String name) {
    return (ObjectReference) object.getValue(object.referenceType().fieldByName(name));
  }
}
