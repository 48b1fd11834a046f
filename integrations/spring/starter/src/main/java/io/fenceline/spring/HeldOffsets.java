package io.fenceline.spring;

import io.fenceline.guard.Guard;
import io.fenceline.kafka.KeptJobs;
import io.fenceline.kafka.Refetches;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.apache.commons.logging.LogFactory;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.WakeupException;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.listener.AbstractMessageListenerContainer;

/**
 * Stands between a container and its consumer, and does what {@link Redeliveries} decides. Every
 * commit passes here, whatever the container's mode, and all happens on the consumer's own thread.
 */
final class HeldOffsets implements MethodInterceptor {
  private static final String CONSUMERS = "consumerFactory";

  /** The longest poll while a task's end may release an offset, or take a partition back. */
  private static final Duration STEP = Duration.ofMillis(100);

  private static final ThreadLocal<@Nullable HeldOffsets> POLLED = new ThreadLocal<>();

  private final Consumer<?, ?> consumer;
  private final Redeliveries redeliveries = new Redeliveries();
  private final OwnCommits ownCommits = new OwnCommits();
  private final ListenerSends sends = new ListenerSends();
  private final NackSleeps nackSleeps = new NackSleeps();
  private final Membership membership;

  /** The last poll that had jobs. */
  private ConsumerRecords<?, ?> given = ConsumerRecords.empty();

  /** Null if offsets reach the broker by other ways too, as only an unguarded topic's may. */
  private final @Nullable KeptJobs<?, ?> kept;

  private HeldOffsets(
      Guard guard, Consumer<?, ?> consumer, GroupContact contact, @Nullable KeptJobs<?, ?> kept) {
    this.kept = kept;
    this.consumer = consumer;
    membership =
        new Membership(
            guard, consumer, contact, new Tenures(kept == null ? any -> Map.of() : kept::placesOf));
  }

  /** The container's factory of consumers, for which Spring has no getter. */
  private static ConsumerFactory<?, ?> consumersOf(
      AbstractMessageListenerContainer<?, ?> container) {
    return (ConsumerFactory<?, ?>)
        Objects.requireNonNull(new DirectFieldAccessor(container).getPropertyValue(CONSUMERS));
  }

  /** What the container or its factory sets for its consumers under that name, or null. */
  static @Nullable Object settingOf(AbstractMessageListenerContainer<?, ?> container, String name) {
    Object own = container.getContainerProperties().getKafkaConsumerProperties().get(name);
    return own != null ? own : consumersOf(container).getConfigurationProperties().get(name);
  }

  /** Applies to each consumer that the container makes from now on. */
  static void install(
      Guard guard, Set<String> unguardedTopics, AbstractMessageListenerContainer<?, ?> container) {
    MethodInterceptor wrap =
        call -> {
          for (Object argument : call.getArguments()) {
            if (argument instanceof Properties overrides
                && !Listeners.isUnguarded(container, unguardedTopics)) {
              Listeners.setReset(container, overrides);
            }
          }
          Object made = call.proceed();
          if (!(made instanceof Consumer<?, ?> plain)) {
            return made;
          }
          var settings = Decryption.settingsOf(consumersOf(container), call.getArguments());
          KeptJobs<?, ?> kept =
              Listeners.canKeepJobs(container)
                  ? keptJobs(guard, plain, settings, unguardedTopics)
                  : null;
          Consumer<?, ?> consumer = kept == null ? plain : kept.consumer();
          var contact = new GroupContact(consumer, name -> settingOf(container, name));
          return Proxies.as(
              Consumer.class, consumer, new HeldOffsets(guard, consumer, contact, kept));
        };
    new DirectFieldAccessor(container)
        .setPropertyValue(
            CONSUMERS, Proxies.as(ConsumerFactory.class, consumersOf(container), wrap));
  }

  private static <K, V> KeptJobs<K, V> keptJobs(
      Guard guard,
      Consumer<K, V> plain,
      Map<String, Object> settings,
      Set<String> unguardedTopics) {
    var kept =
        new KeptJobs<>(
            guard,
            plain,
            settings,
            Decryption.deserializersOf(plain),
            job -> Recovery.unguardedSource(job, unguardedTopics) != null);
    kept.keepOriginals();
    return kept;
  }

  /** That of the consumer which polls on this thread. A test may call a listener without one. */
  static Redeliveries ofThisThread() {
    HeldOffsets polled = POLLED.get();
    return polled == null ? new Redeliveries() : polled.redeliveries;
  }

  /** As {@link #ofThisThread}. */
  static OwnCommits commitsOfThisThread() {
    HeldOffsets polled = POLLED.get();
    return polled == null ? new OwnCommits() : polled.ownCommits;
  }

  /** As {@link OwnCommits#stepBack}, for the consumer which polls on this thread. */
  static Runnable stepBack() {
    HeldOffsets polled = POLLED.get();
    return polled == null ? () -> {} : polled.ownCommits.stepBack(polled.consumer);
  }

  /** That of the consumer which polls on this thread, if there is one. */
  static @Nullable Membership membershipOfThisThread() {
    HeldOffsets polled = POLLED.get();
    return polled == null ? null : polled.membership;
  }

  /** As {@link #membershipOfThisThread}. */
  static @Nullable KeptJobs<?, ?> keptOfThisThread() {
    HeldOffsets polled = POLLED.get();
    return polled == null ? null : polled.kept;
  }

  /**
   * Gives these records of this thread's last poll their original keys and values back. That must
   * be done in place, since the container and exceptions hold the same records.
   */
  static void undoChanges(List<ConsumerRecord<?, ?>> records) {
    HeldOffsets polled = POLLED.get();
    if (polled == null || polled.kept == null) {
      return;
    }
    // An interceptor may have given the listener other records around the same objects.
    List<ConsumerRecord<?, ?>> all = new ArrayList<>(records);
    Set<Long> offsets = records.stream().map(ConsumerRecord::offset).collect(Collectors.toSet());
    for (TopicPartition partition : Redeliveries.firstOffsets(records).keySet()) {
      polled.given.records(partition).stream()
          .filter(record -> offsets.contains(record.offset()))
          .forEach(all::add);
    }
    for (ConsumerRecord<?, ?> record :
        all.stream().distinct().filter(Refetches::mayChange).toList()) {
      var fields = new DirectFieldAccessor(record);
      fields.setPropertyValue("key", polled.kept.originalOf(record.key()));
      fields.setPropertyValue("value", polled.kept.originalOf(record.value()));
    }
  }

  /** Null unless this thread's consumer holds every offset for its jobs' sends. */
  static @Nullable ListenerSends sendsOfThisThread() {
    HeldOffsets polled = POLLED.get();
    return polled == null || polled.kept == null ? null : polled.sends;
  }

  /** As {@link Membership#takeGivenUp}, for this thread's consumer. */
  static Set<TopicPartition> takeGivenUp() {
    Membership membership = membershipOfThisThread();
    return membership == null ? Set.of() : membership.takeGivenUp();
  }

  /** This thread's consumer if a database has named another owner of its partitions, or null. */
  static @Nullable Consumer<?, ?> consumerIfRivalled() {
    HeldOffsets polled = POLLED.get();
    return polled != null && polled.membership.hasRival() ? polled.consumer : null;
  }

  /** Whether the group confirms that this thread's consumer still has its partitions. */
  static boolean isStillOwner() {
    Membership membership = membershipOfThisThread();
    return membership == null || membership.confirm();
  }

  @Override
  @SuppressWarnings("unchecked")
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    switch (call.getMethod().getName()) {
      case "poll" -> {
        return poll(call);
      }
      case "commitSync", "commitAsync" -> {
        Runnable commit = commitOf(call.getMethod().getName(), call.getArguments());
        Work work = Work.orNull();
        if (work != null && work.isForListener() && equals(POLLED.get())) {
          ownCommits.hold(commit);
        } else {
          commit.run();
        }
        return null;
      }
      case "subscribe" -> {
        Object[] arguments = call.getArguments();
        if (arguments.length > 1 && arguments[1] instanceof ConsumerRebalanceListener container) {
          arguments[1] = new Rebalances(container);
        }
      }
      case "pause" -> nackSleeps.beforePause((Collection<TopicPartition>) call.getArguments()[0]);
      case "resume" -> nackSleeps.forget((Collection<TopicPartition>) call.getArguments()[0]);
      case "unsubscribe" -> leave();
      case "close" -> {
        membership.stopWatching();
        leave();
      }
      default -> {}
    }
    return call.proceed();
  }

  /**
   * The assignment does not show every loss: a poll may lose a partition and get it back, and under
   * the new protocol of groups another thread changes the assignment after the poll.
   */
  private final class Rebalances implements ConsumerRebalanceListener {
    private final ConsumerRebalanceListener container;

    /** The consumer's place in its group at its last assignment. */
    private @Nullable ConsumerGroupMetadata last;

    Rebalances(ConsumerRebalanceListener container) {
      this.container = container;
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      ConsumerGroupMetadata now = consumer.groupMetadata();
      // In a generation that it has missed, another member may have had its partitions.
      boolean isUnbroken =
          last != null
              && now.memberId().equals(last.memberId())
              && now.generationId() == last.generationId() + 1;
      last = now;
      redeliveries.settle(isUnbroken ? partitions : Set.of());
      membership.assigned(partitions, now.generationId(), isUnbroken);
      container.onPartitionsAssigned(partitions);
    }

    /** The application's own callback comes first, since it may wait for its tasks. */
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      redeliveries.settle(Set.of());
      try {
        container.onPartitionsRevoked(partitions);
      } finally {
        membership.gaveUp(partitions);
        nackSleeps.forget(partitions);
        redeliveries.suspend(partitions);
        if (!HeldOffsets.this.equals(POLLED.get())) {
          // The consumer is leaving, so no assignment follows.
          redeliveries.settle(Set.of());
        }
      }
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> partitions) {
      redeliveries.settle(Set.of());
      try {
        container.onPartitionsLost(partitions);
      } finally {
        membership.gaveUp(partitions);
        nackSleeps.forget(partitions);
        redeliveries.abandon(partitions::contains);
      }
    }
  }

  /** Either method may be given offsets first, and a time limit or a callback last. */
  @SuppressWarnings("unchecked")
  private Runnable commitOf(String method, @Nullable Object[] arguments) {
    Map<TopicPartition, OffsetAndMetadata> named =
        arguments.length > 0 && arguments[0] instanceof Map<?, ?> asked
            ? Map.copyOf((Map<TopicPartition, OffsetAndMetadata>) asked)
            : null;
    Object last = arguments.length == 0 ? null : arguments[arguments.length - 1];
    return () -> {
      membership.setWithListener(false);
      sends.awaitAll();
      var offsets = redeliveries.limit(named != null ? named : ownCommits.finished(consumer));
      if (method.equals("commitAsync")) {
        consumer.commitAsync(offsets, last instanceof OffsetCommitCallback then ? then : null);
      } else if (last instanceof Duration timeout) {
        consumer.commitSync(offsets, timeout);
      } else {
        consumer.commitSync(offsets);
      }
    };
  }

  private Object poll(MethodInvocation call) throws Throwable {
    POLLED.set(this);
    membership.setWithListener(false);
    membership.watch();
    sends.awaitAll();
    commitDue();
    Map<TopicPartition, Long> waysBack = redeliveries.waysBack();
    redeliveries.takeFinished(kept == null ? (partition, offset) -> {} : kept::finish);
    if (kept != null) {
      waysBack.forEach(kept::takeBack);
    }
    // A rebalance may have taken the partition further back already.
    waysBack.forEach((partition, offset) -> {
      if (offset < consumer.position(partition)) {
        consumer.seek(partition, offset);
      }
    });
    Object[] arguments = call.getArguments();
    Duration longest = membership.pollBegins();
    if (redeliveries.isWaiting() && STEP.compareTo(longest) < 0) {
      longest = STEP;
    }
    if (arguments[0] instanceof Duration timeout && timeout.compareTo(longest) > 0) {
      arguments[0] = longest;
    }
    var records = (ConsumerRecords<?, ?>) Objects.requireNonNull(call.proceed());
    ownCommits.polled(consumer, records);
    membership.polled(records);
    redeliveries.abandonAllBut(consumer.assignment());
    if (membership.isInDoubt() && !membership.confirm()) {
      putBack(consumer, records);
      return ConsumerRecords.empty();
    }
    waysBack.forEach((partition, offset) -> {
      var fetched = records.records(partition);
      if (!fetched.isEmpty()) {
        redeliveries.wentBack(partition, offset, fetched.get(0).offset());
      } else if (kept != null && kept.hasPassed(partition, offset)) {
        redeliveries.wentBack(partition, offset, offset);
      }
    });
    if (!records.isEmpty()) {
      given = records;
      sends.polledJobs();
    }
    return records;
  }

  /** Has the consumer fetch the records of its last poll again. */
  static void putBack(Consumer<?, ?> consumer, ConsumerRecords<?, ?> records) {
    for (TopicPartition partition : records.partitions()) {
      consumer.seek(partition, records.records(partition).get(0).offset());
    }
  }

  private void leave() {
    if (!equals(POLLED.get())) {
      return;
    }
    POLLED.remove();
    try {
      commitDue();
    } catch (WakeupException | InterruptException stopping) {
      // The next owner runs those jobs again.
    } finally {
      redeliveries.settle(Set.of());
      redeliveries.abandonAllBut(Set.of());
    }
  }

  private void commitDue() {
    redeliveries.keepOnly(consumer.assignment());
    Map<TopicPartition, OffsetAndMetadata> due = redeliveries.due();
    if (due.isEmpty()) {
      return;
    }
    try {
      consumer.commitSync(due);
      redeliveries.committed(due);
    } catch (WakeupException | InterruptException stopping) {
      throw stopping;
    } catch (KafkaException failure) {
      LogFactory.getLog(HeldOffsets.class).debug("the next poll commits " + due, failure);
    }
  }
}
