package io.fenceline.spring.clinic;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.data.Tickets;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.aopalliance.intercept.MethodInterceptor;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.internals.RecordHeaders;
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
import org.springframework.kafka.listener.CommonDelegatingErrorHandler;
import org.springframework.kafka.listener.CommonErrorHandler;
import org.springframework.kafka.listener.CommonLoggingErrorHandler;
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
  /** With both, a consumer hears from its group only when it commits. */
  static final String RARE_HEARTBEATS = "heartbeat.interval.ms=600000";

  static final String LONG_SESSION = "session.timeout.ms=900000";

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

  /** It commits its consumer's position whenever that is ahead of its last commit. */
  @Bean
  ConcurrentKafkaListenerContainerFactory<Object, Object> fixing(
      ConsumerFactory<Object, Object> consumers) {
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(consumers);
    factory.getContainerProperties().setFixTxOffsets(true);
    return factory;
  }

  /** Its consumer's first poll in a pause, which is the first that does not wait, fails. */
  @Bean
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
    return advised(consumers, failOnce);
  }

  /** A poll in a pause that loses the consumer's partitions goes on until they are back. */
  @Bean
  ConcurrentKafkaListenerContainerFactory<Object, Object> quickToRejoin(
      ConsumerFactory<Object, Object> consumers) {
    return advised(
        consumers,
        call -> {
          Object result = call.proceed();
          var consumer = (Consumer<?, ?>) call.getThis();
          while (call.getMethod().getName().equals("poll")
              && Duration.ZERO.equals(call.getArguments()[0])
              && consumer.assignment().isEmpty()) {
            result = consumer.poll(Duration.ofMillis(50));
          }
          return result;
        });
  }

  /** A poll that fetches a record for the second time returns only when the test says so. */
  @Bean
  ConcurrentKafkaListenerContainerFactory<Object, Object> slowToRefetch(
      ConsumerFactory<Object, Object> consumers) {
    Set<Long> fetched = new HashSet<>();
    return advised(
        consumers,
        call -> {
          Object result = call.proceed();
          if (result instanceof ConsumerRecords<?, ?> records) {
            for (var record : records) {
              if (!fetched.add(record.offset())) {
                Clinic.awaitTest(record.topic());
              }
            }
          }
          return result;
        });
  }

  @SuppressWarnings("unchecked")
  private static ConcurrentKafkaListenerContainerFactory<Object, Object> advised(
      ConsumerFactory<Object, Object> consumers, MethodInterceptor advice) {
    var own =
        new DefaultKafkaConsumerFactory<Object, Object>(consumers.getConfigurationProperties());
    own.addPostProcessor(consumer -> {
      var proxy = new ProxyFactory(Consumer.class, advice);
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

  /** It chooses its error handler by the exception's class. */
  @Bean
  ConcurrentKafkaListenerContainerFactory<Object, Object> delegating(
      ConsumerFactory<Object, Object> consumers, KafkaTemplate<String, String> kafka) {
    var errors = new CommonDelegatingErrorHandler(new CommonLoggingErrorHandler());
    errors.addDelegate(NumberFormatException.class, new Explaining(kafka));
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(consumers);
    factory.setCommonErrorHandler(errors);
    return factory;
  }

  /** Spring's recoverer, with a header of the application's own. */
  @Bean
  ConcurrentKafkaListenerContainerFactory<Object, Object> annotating(
      ConsumerFactory<Object, Object> consumers, KafkaTemplate<String, String> kafka) {
    var letters = new DeadLetterPublishingRecoverer(kafka);
    letters.setHeadersFunction((job, failure) -> {
      String reason =
          failure.getCause() instanceof Jobs.Unreadable own
              ? "%s %s filled=%s final=%s".formatted(own, own.text, own.isFilled, own.isFinal)
              : "";
      return new RecordHeaders().add("reason", reason.getBytes(UTF_8));
    });
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(consumers);
    factory.setCommonErrorHandler(new DefaultErrorHandler(letters, new FixedBackOff(0, 0)));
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

  /** Its own recoverer takes a record with no ticket, which would otherwise be set aside. */
  @Bean
  ConcurrentKafkaListenerContainerFactory<Object, Object> recovering(
      ConsumerFactory<Object, Object> consumers) {
    var factory = new ConcurrentKafkaListenerContainerFactory<Object, Object>();
    factory.setConsumerFactory(consumers);
    factory.setCommonErrorHandler(new DefaultErrorHandler((job, failure) -> {}));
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
  ThreadPoolTaskExecutor workers() {
    var workers = new ThreadPoolTaskExecutor();
    workers.setCorePoolSize(4);
    return workers;
  }

  @Bean
  ThreadPoolTaskExecutor worker() {
    return new ThreadPoolTaskExecutor();
  }
}
