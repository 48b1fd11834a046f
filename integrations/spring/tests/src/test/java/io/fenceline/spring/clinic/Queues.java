package io.fenceline.spring.clinic;

import io.fenceline.data.Tickets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.aopalliance.intercept.MethodInterceptor;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Primary;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.core.ProducerFactory;
import org.springframework.kafka.listener.CommonErrorHandler;
import org.springframework.kafka.listener.ContainerProperties.AckMode;
import org.springframework.kafka.listener.DeadLetterPublishingRecoverer;
import org.springframework.kafka.listener.DefaultErrorHandler;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.util.backoff.FixedBackOff;

/** The clinic's Kafka beans. */
@Configuration(proxyBeanMethods = false)
@ConditionalOnProperty("topic")
class Queues {
  @Bean
  @Primary
  KafkaTemplate<String, String> kafka(
      ProducerFactory<String, String> producers, ConsumerFactory<String, String> consumers) {
    var kafka = new KafkaTemplate<>(producers);
    kafka.setConsumerFactory(consumers);
    return kafka;
  }

  @Bean
  KafkaTemplate<String, String> zstd(ProducerFactory<String, String> producers) {
    return new KafkaTemplate<>(producers, Map.of("compression.type", "zstd"));
  }

  @Bean
  ConcurrentKafkaListenerContainerFactory<Object, Object> manual(
      ConsumerFactory<Object, Object> consumers) {
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(consumers);
    factory.getContainerProperties().setAckMode(AckMode.MANUAL_IMMEDIATE);
    factory.getContainerProperties().setPollTimeout(100);
    return factory;
  }

  @Bean
  ConcurrentKafkaListenerContainerFactory<Object, Object> lettered(
      ConsumerFactory<Object, Object> consumers, KafkaTemplate<String, String> kafka) {
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(consumers);
    factory.setCommonErrorHandler(
        new DefaultErrorHandler(new DeadLetterPublishingRecoverer(kafka), new FixedBackOff(0, 0)));
    return factory;
  }

  @Bean
  ConcurrentKafkaListenerContainerFactory<Object, Object> manualLettered(
      ConsumerFactory<Object, Object> consumers, KafkaTemplate<String, String> kafka) {
    var factory = lettered(consumers, kafka);
    factory.getContainerProperties().setAckMode(AckMode.MANUAL_IMMEDIATE);
    return factory;
  }

  /** Its consumer's first poll in a pause, which is the first that does not wait, fails. */
  @Bean
  @SuppressWarnings("unchecked")
  ConcurrentKafkaListenerContainerFactory<Object, Object> shaky(
      ConsumerFactory<Object, Object> consumers) {
    var failed = new AtomicBoolean();
    MethodInterceptor failOnce =
        call -> {
          if (call.getMethod().getName().equals("poll")
              && Duration.ZERO.equals(call.getArguments()[0])
              && !failed.getAndSet(true)) {
            Clinic.say("a poll fails");
            throw new KafkaException("User rebalance callback throws an error");
          }
          return call.proceed();
        };
    var own =
        new DefaultKafkaConsumerFactory<Object, Object>(consumers.getConfigurationProperties());
    own.addPostProcessor(consumer -> {
      var proxy = new ProxyFactory(Consumer.class, failOnce);
      proxy.setTarget(consumer);
      return (Consumer<Object, Object>) proxy.getProxy();
    });
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(own);
    return factory;
  }

  /** Its recoverer writes the exception's text into the letter. */
  @Bean
  ConcurrentKafkaListenerContainerFactory<Object, Object> explaining(
      ConsumerFactory<Object, Object> consumers, KafkaTemplate<String, String> kafka) {
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(consumers);
    factory.setCommonErrorHandler(
        new DefaultErrorHandler(
            (job, failure) -> {
              String text = job.value() + ": " + NestedExceptionUtils.getMostSpecificCause(failure);
              var letter = new ProducerRecord<String, String>(job.topic() + "-dlt", text);
              letter.headers().add(job.headers().lastHeader(Tickets.HEADER));
              kafka.send(letter).join();
            },
            new FixedBackOff(0, 1)));
    return factory;
  }

  /** Its error handler is of the application's own class. */
  @Bean
  ConcurrentKafkaListenerContainerFactory<Object, Object> handMade(
      ConsumerFactory<Object, Object> consumers, KafkaTemplate<String, String> kafka) {
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(consumers);
    factory.setCommonErrorHandler(new Explaining(kafka));
    return factory;
  }

  private record Explaining(KafkaTemplate<String, String> kafka) implements CommonErrorHandler {
    @Override
    public boolean handleOne(
        Exception failure,
        ConsumerRecord<?, ?> job,
        Consumer<?, ?> consumer,
        MessageListenerContainer container) {
      String text = NestedExceptionUtils.getMostSpecificCause(failure).toString();
      kafka.send(job.topic() + "-dlt", text).join();
      return true;
    }
  }

  /** Its recoverer does not copy the job's tickets. */
  @Bean
  ConcurrentKafkaListenerContainerFactory<Object, Object> careless(
      ConsumerFactory<Object, Object> consumers, KafkaTemplate<String, String> kafka) {
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(consumers);
    factory.setCommonErrorHandler(
        new DefaultErrorHandler(
            (job, failure) ->
                kafka.send(job.topic() + "-dlt", (String) job.key(), (String) job.value()).join(),
            new FixedBackOff(0, 0)));
    return factory;
  }

  @Bean
  ConcurrentKafkaListenerContainerFactory<Object, Object> parking(
      ConsumerFactory<Object, Object> consumers, Charts charts) {
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(consumers);
    factory.setCommonErrorHandler(
        new DefaultErrorHandler((job, failure) -> {
          Clinic.say("parking " + job.key());
          charts.save(new Chart("parked-" + job.key(), ""));
        }));
    return factory;
  }

  @Bean
  ThreadPoolTaskExecutor worker() {
    return new ThreadPoolTaskExecutor();
  }
}
