package io.fenceline.spring;

import static java.util.Objects.requireNonNull;
import static org.apache.kafka.clients.producer.ProducerConfig.CLIENT_ID_CONFIG;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Guard;
import io.fenceline.kafka.GuardedProducer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.kafka.core.ProducerFactory;

/** Hands a producer's sends to a {@link GuardedProducer}, but for those that hold no data. */
final class Sends<K, V> implements MethodInterceptor {
  private final Producer<K, V> plain;
  private final ProducerFactory<K, V> factory;
  private final Guard guard;
  private final Set<String> unguardedTopics;
  private @Nullable GuardedProducer<K, V> guarded;

  Sends(
      Producer<K, V> plain,
      ProducerFactory<K, V> factory,
      Guard guard,
      Set<String> unguardedTopics) {
    this.plain = plain;
    this.factory = factory;
    this.guard = guard;
    this.unguardedTopics = unguardedTopics;
  }

  @SuppressWarnings("unchecked")
  Producer<K, V> asProducer() {
    var proxy = new ProxyFactory(Producer.class, this);
    proxy.setTarget(plain);
    return (Producer<K, V>) proxy.getProxy(Producer.class.getClassLoader());
  }

  @Override
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    String method = call.getMethod().getName();
    if (method.equals("send") && holdsData((ProducerRecord<?, ?>) call.getArguments()[0])) {
      Producer<K, V> producer = guarded().asProducer(Sends::ticketsOf);
      return AopUtils.invokeJoinpointUsingReflection(
          producer, call.getMethod(), call.getArguments());
    }
    if (method.equals("close")) {
      close();
    }
    return call.proceed();
  }

  private boolean holdsData(ProducerRecord<?, ?> record) {
    boolean deletion =
        record.value() == null && record.headers().lastHeader(Tickets.HEADER) == null;
    return !deletion && !unguardedTopics.contains(record.topic());
  }

  private static List<Ticket> ticketsOf(ProducerRecord<?, ?> record) {
    Header stated = record.headers().lastHeader(Tickets.HEADER);
    return stated != null && stated.value() != null
        ? Tickets.parse(stated.value())
        : Inheritance.require(
            List.of(),
            "a record for the topic '" + record.topic() + "'",
            "put them in its header '%s', or list the topic in fenceline.kafka.unguarded"
                .formatted(Tickets.HEADER));
  }

  /** The settings are the producer's own, since a copy of the factory may have changed them. */
  private synchronized GuardedProducer<K, V> guarded() {
    if (guarded == null) {
      Object config = new DirectFieldAccessor(plain).getPropertyValue("producerConfig");
      Map<String, Object> settings = ((ProducerConfig) requireNonNull(config)).originals();
      settings.computeIfPresent(CLIENT_ID_CONFIG, (key, id) -> id + "-guarded");
      guarded =
          new GuardedProducer<>(
              guard,
              settings,
              factory.getKeySerializerSupplier().get(),
              factory.getValueSerializerSupplier().get());
    }
    return guarded;
  }

  private synchronized void close() {
    if (guarded != null) {
      guarded.close();
    }
  }
}
