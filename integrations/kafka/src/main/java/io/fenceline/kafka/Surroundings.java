package io.fenceline.kafka;

import io.fenceline.guard.Guard;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/** Every way in which a consumer's logic reaches the brokers or the clock. */
interface Surroundings {
  Surroundings REAL = new Surroundings() {};

  default <K, V> Consumer<K, V> consumer(
      Map<String, Object> settings, KeptJobs.Deserializers<K, V> opening) {
    return new KafkaConsumer<>(settings, opening.keys(), opening.values());
  }

  default Consumer<byte[], byte[]> reader(Map<String, Object> settings) {
    return SpareCopies.reader(settings);
  }

  default Places places(Map<String, Object> settings) {
    return new Places(settings);
  }

  default Copier copier(Guard guard, Map<String, Object> settings, CopyCipher cipher) {
    return new Copier(guard, settings, cipher);
  }

  default long markEnd(Map<String, Object> settings, SpareCopies copies) {
    return EndMarker.append(settings, copies);
  }

  default long nanoTime() {
    return System.nanoTime();
  }
}
