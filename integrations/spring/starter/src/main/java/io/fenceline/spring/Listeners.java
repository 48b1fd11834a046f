package io.fenceline.spring;

import static org.apache.kafka.clients.consumer.ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG;

import io.fenceline.guard.Guard;
import io.fenceline.kafka.Safeguards;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.aopalliance.aop.Advice;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.kafka.config.KafkaListenerContainerFactory;
import org.springframework.kafka.config.MethodKafkaListenerEndpoint;
import org.springframework.kafka.config.MultiMethodKafkaListenerEndpoint;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;
import org.springframework.kafka.listener.CommonErrorHandler;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.DefaultErrorHandler;
import org.springframework.kafka.listener.DelegatingMessageListener;
import org.springframework.kafka.listener.ListenerContainerPauseService;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.listener.adapter.AsyncRepliesAware;
import org.springframework.scheduling.annotation.Async;

/** Guards each listener container that is a bean, or comes from a factory that is one. */
final class Listeners implements BeanPostProcessor {
  private final Supplier<Guard> guard;
  private final Supplier<FencelineProperties> properties;

  Listeners(Supplier<Guard> guard, Supplier<FencelineProperties> properties) {
    this.guard = guard;
    this.properties = properties;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
    if (bean instanceof ListenerContainerPauseService) {
      // It resumes the container by a task, which the revoke of one job must not stop.
      return Proxies.around(bean, Work::proceedOutside);
    }
    if (!(bean instanceof KafkaListenerContainerFactory<?>)) {
      guardIfContainer(bean);
      return bean;
    }
    // A factory has room for one customizer only, which belongs to the application.
    return Proxies.around(
        bean,
        call -> {
          Object made = guardIfContainer(call.proceed());
          if (made instanceof MessageListenerContainer container
              && Stream.of(call.getArguments()).anyMatch(Listeners::isAsync)
              && !isUnguarded(container, properties.get())) {
            throw unsafe(
                container,
                "is @Async, so its offset is committed before its job is done",
                "Remove @Async, and raise the listener's concurrency instead.");
          }
          return made;
        });
  }

  /** Calling it again guards an error handler that has been set since. */
  @Nullable Object guardIfContainer(@Nullable Object made) {
    if (made instanceof AbstractMessageListenerContainer<?, ?> container) {
      ContainerProperties settings = container.getContainerProperties();
      Set<String> unguarded = properties.get().kafka().unguarded();
      List<Advice> chain = new ArrayList<>(Arrays.asList(settings.getAdviceChain()));
      if (chain.stream().noneMatch(ListenerAdvice.class::isInstance)) {
        if (!isUnguarded(container, properties.get())) {
          requireGuardable(container);
          setReset(container, settings.getKafkaConsumerProperties());
          Decryption.install(guard.get(), unguarded, container);
        } else if (canKeepJobs(container)) {
          Decryption.offer(guard.get(), unguarded, container);
        }
        chain.add(0, new ListenerAdvice(guard.get(), unguarded, container));
        settings.setAdviceChain(chain.toArray(Advice[]::new));
        HeldOffsets.install(guard.get(), unguarded, container);
      }
      Interceptors.guard(container);
      CommonErrorHandler errors = container.getCommonErrorHandler();
      if (errors != null && !Proxies.has(errors, Recovery.class)) {
        Recoverers.guard(errors, guard.get(), unguarded);
      } else if (errors == null && !hasTransactions(settings)) {
        // The container would make the same one, out of the starter's reach.
        errors = new DefaultErrorHandler();
      }
      if (errors != null && !Proxies.has(errors, Recovery.class)) {
        container.setCommonErrorHandler(
            (CommonErrorHandler) Proxies.around(errors, new Recovery(guard.get(), unguarded)));
      }
    } else if (made instanceof MessageListenerContainer other) {
      throw unsafe(other, "is of a kind that cannot pause at a job", "Use a consumer group.");
    }
    return made;
  }

  /** The application may replace the properties until a consumer is made, so call it then too. */
  static void setReset(AbstractMessageListenerContainer<?, ?> container, Properties overrides) {
    Object asked = HeldOffsets.settingOf(container, AUTO_OFFSET_RESET_CONFIG);
    overrides.setProperty(AUTO_OFFSET_RESET_CONFIG, Safeguards.resetFor(asked));
  }

  /** Whether all of its topics are listed as holding no patient's data. */
  static boolean isUnguarded(MessageListenerContainer container, FencelineProperties properties) {
    return isUnguarded(container, properties.kafka().unguarded());
  }

  static boolean isUnguarded(MessageListenerContainer container, Set<String> unguarded) {
    String[] topics = container.getContainerProperties().getTopics();
    return topics != null && unguarded.containsAll(Arrays.asList(topics));
  }

  private static boolean isAsync(@Nullable Object endpoint) {
    if (!(endpoint instanceof MethodKafkaListenerEndpoint<?, ?> listener)) {
      return false;
    }
    List<Method> methods =
        listener instanceof MultiMethodKafkaListenerEndpoint<?, ?> several
            ? several.getMethods()
            : List.of(listener.getMethod());
    return AnnotatedElementUtils.hasAnnotation(
            AopUtils.getTargetClass(listener.getBean()), Async.class)
        || methods.stream()
            .anyMatch(method -> AnnotatedElementUtils.hasAnnotation(method, Async.class));
  }

  /** The deprecated manager still starts a transaction around the listener. */
  @SuppressWarnings({"deprecation", "removal"})
  private static boolean hasTransactions(ContainerProperties settings) {
    return settings.getKafkaAwareTransactionManager() != null
        || settings.getTransactionManager() != null;
  }

  private static boolean commitsByItself(AbstractMessageListenerContainer<?, ?> container) {
    return Boolean.parseBoolean(
        String.valueOf(HeldOffsets.settingOf(container, ENABLE_AUTO_COMMIT_CONFIG)));
  }

  /** Whether its offsets are committed only through its consumer, and in the order of its jobs. */
  static boolean canKeepJobs(AbstractMessageListenerContainer<?, ?> container) {
    ContainerProperties settings = container.getContainerProperties();
    return !settings.isAsyncAcks() && !hasTransactions(settings) && !commitsByItself(container);
  }

  private static void requireGuardable(AbstractMessageListenerContainer<?, ?> container) {
    ContainerProperties settings = container.getContainerProperties();
    if (settings.isAsyncAcks()) {
      throw unsafe(
          container,
          "takes no more jobs until each is acknowledged, which a revoked job's task never does",
          "Switch async-acks off, and raise the listener's concurrency instead.");
    }
    if (settings.isSubBatchPerPartition()) {
      throw unsafe(
          container,
          "would go on with the rest of a poll after it has lost those partitions in a pause",
          "Switch subBatchPerPartition off, and group each batch by partition in the listener.");
    }
    if (hasTransactions(settings)) {
      throw unsafe(
          container,
          "commits a transaction after its job's check is over",
          "Take the transaction manager off the container, and put @Transactional on the method.");
    }
    if (commitsByItself(container)) {
      throw unsafe(
          container,
          "would commit the offsets of jobs that wait for a lease",
          "Set " + ENABLE_AUTO_COMMIT_CONFIG + " to false.");
    }
    Object listener = settings.getMessageListener();
    while (listener instanceof DelegatingMessageListener<?> outer) {
      listener = outer.getDelegate();
    }
    if (listener instanceof AsyncRepliesAware adapter && adapter.isAsyncReplies()) {
      throw unsafe(
          container,
          "returns before its job is done, so a refusal would lose the job",
          "Return a plain value, and raise the listener's concurrency instead.");
    }
  }

  private static UnsafeWiringException unsafe(
      MessageListenerContainer container, String cause, String remedy) {
    String[] topics = container.getContainerProperties().getTopics();
    String which = topics == null ? "a listener" : "the listener of " + String.join(", ", topics);
    return new UnsafeWiringException(which + " " + cause, remedy);
  }
}
