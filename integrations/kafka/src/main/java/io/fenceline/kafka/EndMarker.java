package io.fenceline.kafka;

import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Finds where a topic of spare copies really ends. A broker that has been deposed and does not know
 * it gives readers its old end, but it cannot have its followers confirm a new record.
 */
final class EndMarker {
  private EndMarker() {}

  /**
   * Appends a marker, and returns its offset. Every copy that was stored before is below that.
   *
   * @throws TimeoutException if the brokers do not confirm it
   */
  static long append(Map<String, Object> consumerSettings, SpareCopies copies) {
    int patience = (int) KeptJobs.PATIENCE.toMillis();
    Map<String, Object> own = new HashMap<>(consumerSettings);
    own.keySet().removeAll(Encoder.SETTINGS);
    own.remove(ProducerConfig.CLIENT_ID_CONFIG);
    own.put(ProducerConfig.ACKS_CONFIG, "all");
    own.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, false);
    own.put(ProducerConfig.LINGER_MS_CONFIG, 0);
    own.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, patience);
    own.put(ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG, patience);
    own.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, patience);
    Producer<byte[], byte[]> producer;
    try (Permit.Scope outside = Permit.outside();
        Permit.Scope exempt = Gate.ownConnections("org.apache.kafka.")) {
      producer = new KafkaProducer<>(own, new ByteArraySerializer(), new ByteArraySerializer());
    }
    try {
      return producer.send(copies.marker()).get().offset();
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof AuthorizationException forbidden
          ? forbidden
          : new TimeoutException("the end of " + copies.partition() + " is unknown", failure);
    } catch (InterruptedException interrupted) {
      throw new InterruptException(interrupted);
    } finally {
      producer.close(Duration.ZERO);
    }
  }
}
