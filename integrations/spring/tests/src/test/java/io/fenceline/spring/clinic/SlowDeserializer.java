package io.fenceline.spring.clinic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import org.apache.kafka.common.serialization.Deserializer;

/** Makes a poll return long after Kafka has restarted its timer. */
public final class SlowDeserializer implements Deserializer<String> {
  @Override
  public String deserialize(String topic, byte[] data) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
    return new String(data, UTF_8);
  }
}
