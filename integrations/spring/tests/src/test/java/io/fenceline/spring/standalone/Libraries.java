package io.fenceline.spring.standalone;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.base.Ticket;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Grant;
import io.fenceline.client.Profile;
import io.fenceline.client.Targets;
import io.fenceline.data.Ticketed;
import io.fenceline.export.ExportServer;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.kafka.GuardedConsumer;
import io.fenceline.kafka.GuardedProducer;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Uses the client, the producer, the consumer and the exporter, with no Spring context. */
public final class Libraries {
  private Libraries() {}

  /** Arguments: CLIENT_PROFILE HOST_DIRECTORY KAFKA TOPIC PORT. */
  public static void main(String[] args) throws Exception {
    String topic = args[3];
    var config = Map.of("bootstrap.servers", args[2], "group.id", topic);
    try (var client = FencelineClient.open(Profile.read(Path.of(args[0])));
        var guard = Guard.open(GuardOptions.of(Path.of(args[1]), topic, "test", "tests"))) {
      guard.awaitLease(Duration.ofSeconds(30));
      Ticket ticket =
          Ticket.parse(FencelineClient.await(client.grant(Grant.of(topic, "app", "labs"))));

      var text = new StringSerializer();
      try (var producer = new GuardedProducer<>(guard, config, text, text)) {
        producer.send(Ticketed.of(ticket, new ProducerRecord<>(topic, "key", "a job")));
      }
      var words = new StringDeserializer();
      try (var consumer =
          new GuardedConsumer<>(guard, config, words, words, List.of(topic), (p, o, why) -> {})) {
        while (consumer.poll(
                Duration.ofSeconds(1), job -> System.out.println("consumed " + job.value()))
            == 0) {
          System.out.println("waiting");
        }
      }

      Gate.declare("address:127.0.0.1:" + args[4]);
      var row = Ticketed.of(ticket, "a row".getBytes(UTF_8));
      try (var server =
              ExportServer.onLoopback(
                  guard, Integer.parseInt(args[4]), (request, response) -> response.write(row));
          var body = URI.create("http://127.0.0.1:" + args[4]).toURL().openStream()) {
        System.out.println("exported " + new String(body.readAllBytes(), UTF_8));
      }

      client.revoke(Targets.grant(topic, "app", "labs")).await();
      System.out.println("revoked " + guard.isKnownRevoked(ticket));
    }
  }
}
