package io.fenceline.kafka;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Shows {@link KeptJobs} all that an owner does with its consumer. It is a proxy, as Kafka 3 and 4
 * differ in methods. The owner must subscribe with a listener, and name the offsets of its commits.
 */
record ConsumerView(Consumer<?, ?> consumer, KeptJobs<?, ?> kept) implements InvocationHandler {
  @SuppressWarnings("unchecked")
  static <K, V> Consumer<K, V> of(InvocationHandler handler) {
    return (Consumer<K, V>)
        Proxy.newProxyInstance(
            Consumer.class.getClassLoader(), new Class<?>[] {Consumer.class}, handler);
  }

  /** The owner's own listener may commit as partitions leave, and seek as they come. */
  private record Rebalances(ConsumerRebalanceListener owner, KeptJobs<?, ?> kept)
      implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      try {
        kept.takeovers.attempt(partitions, Duration.ofMinutes(1));
      } finally {
        try {
          owner.onPartitionsAssigned(partitions);
        } finally {
          kept.takeovers.pauseOnlyWaiting();
        }
      }
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      try {
        owner.onPartitionsRevoked(partitions);
      } finally {
        kept.giveUp(partitions);
      }
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> partitions) {
      try {
        owner.onPartitionsLost(partitions);
      } finally {
        kept.giveUp(partitions);
      }
    }
  }

  @Override
  @SuppressWarnings({"unchecked", "ReferenceEquality"})
  public @Nullable Object invoke(Object view, Method method, Object @Nullable [] given)
      throws Throwable {
    Object[] arguments = given == null ? new Object[0] : given;
    switch (method.getName()) {
      case "equals" -> {
        return view == arguments[0];
      }
      case "poll" -> {
        return kept.poll(
            arguments[0] instanceof Duration time ? time : Duration.ofMillis((Long) arguments[0]));
      }
      case "commitSync", "commitAsync" -> {
        if (arguments.length == 0 || !(arguments[0] instanceof Map)) {
          throw new IllegalArgumentException("a commit that names no offsets could pass kept jobs");
        }
        arguments[0] = kept.limit((Map<TopicPartition, OffsetAndMetadata>) arguments[0]);
        if (arguments.length > 1 && arguments[1] instanceof OffsetCommitCallback owner) {
          arguments[1] =
              (OffsetCommitCallback)
                  (offsets, failure) ->
                      owner.onComplete(offsets == null ? null : Origins.untagged(offsets), failure);
        }
      }
      case "committed" -> {
        Object found = forward(consumer, method, arguments);
        if (found instanceof OffsetAndMetadata one) {
          // Kafka 3 also answers for a single partition.
          return kept.origins.shown((TopicPartition) arguments[0], one);
        }
        return found == null
            ? null
            : kept.origins.shown((Map<TopicPartition, OffsetAndMetadata>) found);
      }
      case "subscribe" -> {
        if (arguments.length > 1 && arguments[1] instanceof ConsumerRebalanceListener owner) {
          arguments[1] = new Rebalances(owner, kept);
        }
      }
      case "seek" -> {
        var partition = (TopicPartition) arguments[0];
        long offset =
            arguments[1] instanceof OffsetAndMetadata to ? to.offset() : (Long) arguments[1];
        if (kept.maySeek(partition, offset)) {
          // If it fails, it may or may not have taken effect.
          kept.ownerSeeks(partition, Backlog.UNKNOWN);
          forward(consumer, method, arguments);
          kept.ownerSeeks(partition, offset);
        }
        return null;
      }
      case "seekToBeginning", "seekToEnd" -> {
        var named = (Collection<TopicPartition>) arguments[0];
        long where = method.getName().equals("seekToEnd") ? Backlog.UNKNOWN : Backlog.BEGINNING;
        (named.isEmpty() ? consumer.assignment() : named)
            .forEach(partition -> kept.ownerSeeks(partition, where));
      }
      case "pause" -> kept.takeovers.leavePaused((Collection<TopicPartition>) arguments[0]);
      case "paused" -> {
        return kept.takeovers.pausedByOwner();
      }
      case "assign", "unsubscribe" -> {
        Set<TopicPartition> before = Set.copyOf(consumer.assignment());
        forward(consumer, method, arguments);
        Set<TopicPartition> after = consumer.assignment();
        kept.giveUp(before.stream().filter(each -> !after.contains(each)).toList());
        // A service's start may be waiting for this call.
        kept.takeovers.attempt(
            after.stream().filter(each -> !before.contains(each)).toList(), KeptJobs.PATIENCE);
        return null;
      }
      case "close" -> {
        try {
          return forward(consumer, method, arguments);
        } finally {
          kept.close();
        }
      }
      default -> {}
    }
    return forward(consumer, method, arguments);
  }

  static @Nullable Object forward(Consumer<?, ?> consumer, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(consumer, arguments);
    } catch (InvocationTargetException failure) {
      throw failure.getTargetException();
    }
  }
}
