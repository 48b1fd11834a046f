package io.fenceline.spring.clinic;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.kafka.Screening;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Deserializer;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.context.annotation.Bean;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.listener.ConsumerRecordRecoverer;
import org.springframework.kafka.listener.DefaultErrorHandler;
import org.springframework.stereotype.Component;
import org.springframework.util.backoff.FixedBackOff;

/** A listener that writes a chart into its own record, and then fails. */
@Component
@ConditionalOnProperty("topic")
public class Orders {
  private final Charts charts;

  Orders(Charts charts) {
    this.charts = charts;
  }

  /** Gives values that a listener can change. */
  public static final class Forms implements Deserializer<StringBuilder> {
    @Override
    public StringBuilder deserialize(String topic, byte[] data) {
      return new StringBuilder(new String(data, UTF_8));
    }
  }

  /** Gives each record a value of its own making. */
  public static final class Marks implements ConsumerInterceptor<Object, Object> {
    @Override
    public ConsumerRecords<Object, Object> onConsume(ConsumerRecords<Object, Object> polled) {
      List<ConsumerRecord<?, ?>> all = new ArrayList<>();
      polled.forEach(job -> all.add(marked(job)));
      return Screening.asPoll(all);
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
  }

  private static ConsumerRecord<Object, Object> marked(ConsumerRecord<Object, Object> job) {
    var made =
        new ConsumerRecord<Object, Object>(
            job.topic(),
            job.partition(),
            job.offset(),
            job.key(),
            new Forms().deserialize(job.topic(), (job.value() + "+").getBytes(UTF_8)));
    job.headers().forEach(made.headers()::add);
    return made;
  }

  @Bean
  static ConcurrentKafkaListenerContainerFactory<Object, Object> showingRecords(
      ConsumerFactory<Object, Object> consumers) {
    ConsumerRecordRecoverer show =
        (job, failure) ->
            Clinic.say(
                "recovered %s: %s, %s"
                    .formatted(job.topic(), job.value(), job.headers().lastHeader("chart")));
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(consumers);
    factory.setCommonErrorHandler(new DefaultErrorHandler(show, new FixedBackOff(0, 1)));
    return factory;
  }

  @KafkaListener(
      id = "${topic}-fills-in",
      topics = "${topic}-fills-in",
      autoStartup = "false",
      containerFactory = "showingRecords",
      properties = "value.deserializer=io.fenceline.spring.clinic.Orders$Forms")
  @KafkaListener(
      id = "${topic}-fills-marked",
      topics = "${topic}-fills-marked",
      autoStartup = "false",
      containerFactory = "showingRecords",
      properties = {
        "value.deserializer=io.fenceline.spring.clinic.Orders$Forms",
        "interceptor.classes=io.fenceline.spring.clinic.Orders$Marks"
      })
  void take(ConsumerRecord<String, StringBuilder> job) {
    String text = charts.findById(job.key()).orElseThrow().text();
    job.value().append(text);
    job.headers().add("chart", text.getBytes(UTF_8));
    throw new IllegalStateException("the partner does not answer");
  }
}
