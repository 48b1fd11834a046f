package io.fenceline.spring.letters;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.spring.Markers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serializer;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.context.event.EventListener;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.annotation.RetryableTopic;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.event.ConsumerPartitionPausedEvent;
import org.springframework.kafka.listener.BatchListenerFailedException;
import org.springframework.kafka.listener.CommonErrorHandler;
import org.springframework.kafka.listener.DeadLetterPublishingRecoverer;
import org.springframework.kafka.listener.DefaultErrorHandler;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;
import org.springframework.util.backoff.FixedBackOff;

/** Listeners whose failed jobs go to dead-letter topics, in each of Spring's ways. */
@EnableAutoConfiguration
public class DeadLetters {
  private final AtomicBoolean held = new AtomicBoolean();

  /** It cannot read a value that starts with "garbled". */
  public static class Picky implements Deserializer<String>, Serializer<Object> {
    @Override
    public String deserialize(String topic, byte[] value) {
      String text = value == null ? null : new String(value, UTF_8);
      if (text != null && text.startsWith("garbled")) {
        throw new IllegalArgumentException("cannot read " + text);
      }
      return text;
    }

    @Override
    public byte[] serialize(String topic, Object value) {
      return value instanceof String text ? text.getBytes(UTF_8) : (byte[]) value;
    }

    @Override
    public void configure(Map<String, ?> settings, boolean isKey) {}

    @Override
    public void close() {}
  }

  public static void main(String[] arguments) {
    SpringApplication.run(DeadLetters.class, arguments);
  }

  @Bean
  static CommonErrorHandler errors(KafkaTemplate<Object, Object> kafka) {
    return new DefaultErrorHandler(
        new DeadLetterPublishingRecoverer(kafka), new FixedBackOff(0, 1));
  }

  @Bean
  static ConcurrentKafkaListenerContainerFactory<Object, Object> byHand(
      ConsumerFactory<Object, Object> consumers, KafkaTemplate<Object, Object> kafka) {
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(consumers);
    factory.setCommonErrorHandler(
        new DefaultErrorHandler(
            (job, failure) -> kafka.send(job.topic() + "-dlt", job.key(), job.value()).join(),
            new FixedBackOff(0, 0)));
    return factory;
  }

  @KafkaListener(topics = "${topic}-single", groupId = "${topic}-single")
  @KafkaListener(
      topics = "${topic}-custom",
      groupId = "${topic}-custom",
      containerFactory = "byHand")
  void run(ConsumerRecord<String, String> job) {
    if (job.value().equals("failing")) {
      throw new BatchListenerFailedException("it fails", job);
    }
    Markers.print("ran " + job.topic() + " " + job.value());
  }

  @KafkaListener(topics = "${topic}-batch", groupId = "${topic}-batch", batch = "true")
  void runAll(List<ConsumerRecord<String, String>> jobs) {
    jobs.forEach(this::run);
  }

  @RetryableTopic(attempts = "1", autoCreateTopics = "false")
  @KafkaListener(topics = "${topic}-retryable", groupId = "${topic}-retryable")
  void runOrRetry(ConsumerRecord<String, String> job) {
    run(job);
  }

  /** Each job fails once. The first job that says "hold" is at work until it is aborted. */
  @RetryableTopic(attempts = "2", autoCreateTopics = "false")
  @KafkaListener(topics = "${topic}-again", groupId = "${topic}-again")
  void runOnRetry(ConsumerRecord<String, String> job) throws InterruptedException {
    if (job.value().equals("hold") && held.compareAndSet(false, true)) {
      Markers.print("holding " + job.topic());
      Thread.sleep(120_000);
    }
    if (!job.topic().endsWith("-retry")) {
      throw new IllegalStateException("the partner is busy");
    }
    run(job);
  }

  @Bean
  static ThreadPoolTaskScheduler scheduler() {
    return new ThreadPoolTaskScheduler();
  }

  @EventListener
  void paused(ConsumerPartitionPausedEvent event) {
    Markers.print("backing off on " + event.getPartition());
  }
}
