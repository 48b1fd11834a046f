package io.fenceline.spring;

import static java.util.Objects.requireNonNull;
import static org.apache.kafka.clients.consumer.ConsumerConfig.GROUP_ID_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG;

import io.fenceline.guard.Guard;
import io.fenceline.kafka.ClosedRecords;
import io.fenceline.kafka.Decrypting;
import io.fenceline.kafka.KeptJobs;
import io.fenceline.kafka.Screening;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.listener.MessageListenerContainer;

/**
 * Has the consumers of a container or a template open encrypted records. A consumer that the
 * application takes from the same factory runs no job under its tickets, so it opens none.
 *
 * @param waits whether a partition waits at a record that cannot be opened. An error handler would
 *     discard that job in the end.
 * @param isNeeded false if all its topics are unguarded, so that it serves only their spare copies
 */
record Decryption(Guard guard, Set<String> unguardedTopics, boolean waits, boolean isNeeded)
    implements MethodInterceptor {
  private static final String CONSUMERS = "consumerFactory";

  /** Set while this thread makes a consumer that decrypts. */
  private static final ThreadLocal<@Nullable Making> MAKING = new ThreadLocal<>();

  private record Making(Decryption by, Map<String, Object> settings, List<Decrypting<?>> made) {}

  /** Stands in the factory in place of the application's supplier of deserializers. */
  private record Wrapping(@Nullable Supplier<?> own, boolean isKey)
      implements Supplier<@Nullable Object> {
    @Override
    public @Nullable Object get() {
      Deserializer<?> inner = own == null ? null : (Deserializer<?>) own.get();
      Making making = MAKING.get();
      if (making == null) {
        return inner;
      }
      Decryption by = making.by();
      Decrypting<?> outer =
          new Decrypting<>(by.guard(), making.settings(), inner, isKey, by.unguardedTopics());
      making.made().add(isKey ? 0 : making.made().size(), outer);
      return outer;
    }
  }

  /** Applies to each consumer that the container or template makes from now on. */
  static void install(Guard guard, Set<String> unguardedTopics, Object owner) {
    install(guard, unguardedTopics, owner, true);
  }

  /** The same for a container that can do without. */
  static void offer(Guard guard, Set<String> unguardedTopics, Object owner) {
    install(guard, unguardedTopics, owner, false);
  }

  private static void install(
      Guard guard, Set<String> unguardedTopics, Object owner, boolean isNeeded) {
    var fields = new DirectFieldAccessor(behindProxies(owner));
    Object factory = fields.getPropertyValue(CONSUMERS);
    if (factory != null && !Proxies.has(factory, Decryption.class)) {
      var advice =
          new Decryption(
              guard, unguardedTopics, owner instanceof MessageListenerContainer, isNeeded);
      fields.setPropertyValue(CONSUMERS, Proxies.as(ConsumerFactory.class, factory, advice));
    }
  }

  @Override
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    if (!call.getMethod().getName().equals("createConsumer") || MAKING.get() != null) {
      return call.proceed();
    }
    if (!(behindProxies(requireNonNull(call.getThis()))
        instanceof DefaultKafkaConsumerFactory<?, ?> factory)) {
      if (isNeeded) {
        throw cannotDecrypt();
      }
      return call.proceed();
    }
    wrapSupplier(factory, "keyDeserializerSupplier", true);
    wrapSupplier(factory, "valueDeserializerSupplier", false);
    var making = new Making(this, settingsOf(factory, call.getArguments()), new ArrayList<>());
    if (waits) {
      screenInterceptors(call.getArguments(), making.settings());
    }
    Consumer<?, ?> consumer;
    MAKING.set(making);
    try {
      consumer = (Consumer<?, ?>) requireNonNull(call.proceed());
    } finally {
      MAKING.remove();
    }
    if (making.made().size() < 2) {
      if (!isNeeded) {
        return consumer;
      }
      consumer.close();
      throw cannotDecrypt();
    }
    making.made().forEach(each -> each.complete(making.settings()));
    var closed = new ClosedRecords(/* waitsAtDamage= */ true);
    var opening = new KeptJobs.Deserializers<>(making.made().get(0), making.made().get(1));
    return waits
        ? Proxies.as(Consumer.class, consumer, new WaitingAtClosed(consumer, closed, opening))
        : consumer;
  }

  /** Those of a container's consumer, or null if it opens no encrypted record. */
  @SuppressWarnings("unchecked")
  static <K, V> KeptJobs.@Nullable Deserializers<K, V> deserializersOf(Consumer<K, V> consumer) {
    WaitingAtClosed advice = Proxies.adviceOf(consumer, WaitingAtClosed.class);
    return advice == null ? null : (KeptJobs.Deserializers<K, V>) advice.deserializers();
  }

  private record WaitingAtClosed(
      Consumer<?, ?> consumer, ClosedRecords closed, KeptJobs.Deserializers<?, ?> deserializers)
      implements MethodInterceptor {
    @Override
    public @Nullable Object invoke(MethodInvocation call) throws Throwable {
      Object first = call.getArguments().length == 0 ? null : call.getArguments()[0];
      String method = call.getMethod().getName();
      if (method.equals("poll") && first instanceof Duration timeout) {
        return closed.poll(consumer, timeout);
      } else if (method.equals("paused")) {
        return closed.pausedByOwner(consumer);
      } else if (method.equals("pause") && first instanceof Collection<?> partitions) {
        closed.leavePaused(partitions);
      }
      return call.proceed();
    }
  }

  /** A container gives the factory its own settings last, and those take precedence. */
  private static void screenInterceptors(Object[] arguments, Map<String, Object> settings) {
    String all = Screening.interceptorsIn(settings);
    if (!all.isEmpty() && arguments[arguments.length - 1] instanceof Properties own) {
      var copy = (Properties) own.clone();
      copy.setProperty(INTERCEPTOR_CLASSES_CONFIG, all);
      arguments[arguments.length - 1] = copy;
    }
  }

  /** Those of the consumer that a container makes with these arguments, the group's id first. */
  static Map<String, Object> settingsOf(ConsumerFactory<?, ?> factory, Object[] arguments) {
    Map<String, Object> settings = new HashMap<>(factory.getConfigurationProperties());
    for (Object argument : arguments) {
      if (argument instanceof Properties own) {
        own.stringPropertyNames().forEach(name -> settings.put(name, own.getProperty(name)));
        own.forEach((name, value) -> settings.put(name.toString(), value));
      }
    }
    if (arguments.length > 1 && arguments[0] instanceof String group) {
      settings.put(GROUP_ID_CONFIG, group);
    }
    return settings;
  }

  /** The application may set a deserializer at any time, so this is done for each consumer. */
  private static synchronized void wrapSupplier(Object factory, String field, boolean isKey) {
    var fields = new DirectFieldAccessor(factory);
    Object own = fields.getPropertyValue(field);
    if (!(own instanceof Wrapping)) {
      fields.setPropertyValue(field, new Wrapping((Supplier<?>) own, isKey));
    }
  }

  private static Object behindProxies(Object object) {
    Object target = AopProxyUtils.getSingletonTarget(object);
    return target == null ? object : behindProxies(target);
  }

  private static UnsafeWiringException cannotDecrypt() {
    return new UnsafeWiringException(
        "a ConsumerFactory makes consumers that cannot open encrypted records",
        "Use a DefaultKafkaConsumerFactory, and let it choose the deserializers.");
  }
}
