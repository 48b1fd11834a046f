package io.fenceline.spring;

import io.fenceline.guard.Guard;
import io.fenceline.spring.Destinations.OwnConnections;
import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.Producer;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.kafka.core.DefaultKafkaProducerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.core.ProducerFactory;
import org.springframework.kafka.core.ProducerPostProcessor;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.requestreply.ReplyingKafkaTemplate;
import org.springframework.kafka.support.LoggingProducerListener;

/** Guards each producer factory that is a bean, or is used by a template that is one. */
final class Producers implements BeanPostProcessor {
  private final Supplier<Guard> guard;
  private final Supplier<FencelineProperties> properties;
  private final Receives receives;

  Producers(
      Supplier<Guard> guard, Supplier<Reads> reads, Supplier<FencelineProperties> properties) {
    receives = new Receives(guard, reads, properties);
    this.guard = guard;
    this.properties = properties;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
    if (bean instanceof KafkaTemplate<?, ?> template) {
      guard(template.getProducerFactory(), name);
      // Spring logs the key and value of each send that fails, which a revoked one does.
      Object listener = new DirectFieldAccessor(template).getPropertyValue("producerListener");
      if (listener instanceof LoggingProducerListener<?, ?> logging) {
        logging.setIncludeContents(false);
      }
      requireNoGuardedReplies(template, name);
      boolean isOwned = Proxies.has(template.getProducerFactory(), OwnConnections.class);
      return Proxies.around(
          isOwned ? bean : owned(bean),
          call ->
              call.getMethod().getName().startsWith("send")
                  ? HurriedFuture.aroundTemplate(call)
                  : receives.invoke(call));
    } else if (bean instanceof ProducerFactory<?, ?> factory) {
      guard(factory, name);
      return owned(bean);
    }
    return bean;
  }

  private void requireNoGuardedReplies(KafkaTemplate<?, ?> template, String name) {
    if (template instanceof ReplyingKafkaTemplate
        && new DirectFieldAccessor(template).getPropertyValue("replyContainer")
            instanceof MessageListenerContainer replies
        && !Listeners.isUnguarded(replies, properties.get())) {
      throw new UnsafeWiringException(
          "'"
              + name
              + "' takes replies on another thread, so the work that asked would not learn their tickets",
          "Take the replies in a @KafkaListener, or list their topic in fenceline.kafka.unguarded.");
    }
  }

  /** A producer connects by itself, and {@link Sends} gives it only what holds no data. */
  private static Object owned(Object maker) {
    return Proxies.around(maker, new OwnConnections("org.apache.kafka."));
  }

  private <K, V> void guard(ProducerFactory<K, V> factory, String name) {
    if (factory.transactionCapable()) {
      throw new UnsafeWiringException(
          "'" + name + "' uses Kafka transactions, whose commits no broker holds to a deadline",
          "Remove its transaction-id-prefix, and make the consumers safe to repeat.");
    }
    if (!(factory instanceof DefaultKafkaProducerFactory)) {
      throw new UnsafeWiringException(
          "'" + name + "' makes producers whose sends cannot be checked",
          "Use a DefaultKafkaProducerFactory.");
    }
    List<ProducerPostProcessor<K, V>> others = List.copyOf(factory.getPostProcessors());
    if (others.stream().noneMatch(Guarding.class::isInstance)) {
      // Innermost, so that it gets Kafka's own producer and sees the records that the others make.
      others.forEach(factory::removePostProcessor);
      factory.addPostProcessor(new Guarding<>(factory));
      others.forEach(factory::addPostProcessor);
    }
  }

  /** Copies of the factory inherit it. */
  private final class Guarding<K, V> implements ProducerPostProcessor<K, V> {
    private final ProducerFactory<K, V> factory;

    Guarding(ProducerFactory<K, V> factory) {
      this.factory = factory;
    }

    @Override
    public Producer<K, V> apply(Producer<K, V> plain) {
      return new Sends<>(plain, factory, guard.get(), properties.get().kafka().unguarded())
          .asProducer();
    }
  }
}
