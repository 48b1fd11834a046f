package io.fenceline.kafka;

import io.fenceline.encryption.Unopened;
import io.fenceline.guard.Gate;
import io.fenceline.guard.Permit;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.errors.RecordDeserializationException.DeserializationExceptionOrigin;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/**
 * Stands before a consumer, and lets it seek and read in a stretch that retention has removed, as
 * if that held just the jobs which have {@link SpareCopies}. While a partition's position is in
 * such a gap, the real consumer is paused at the gap's end. Only the consumer's thread uses it.
 */
final class RemovedJobs<K, V> implements InvocationHandler {
  private static final Duration STEP = Duration.ofMillis(100);

  private final Consumer<K, V> real;
  private final Map<String, Object> settings;
  private final KeptJobs.Deserializers<K, V> deserializers;
  private final Map<TopicPartition, Gap> gaps = new HashMap<>();
  private @Nullable List<ConsumerInterceptor<K, V>> interceptors;

  /** Whether the last poll returned copies. The next is a real one, which the group needs. */
  private boolean gaveCopies;

  private static final class Gap {
    final SpareCopies copies;
    long end;
    boolean hasPosition;

    /** These three count only while it {@link #hasPosition}. */
    long position;

    final Deque<ConsumerRecord<byte[], byte[]>> ahead = new ArrayDeque<>();
    boolean isPausedByOwner;

    Gap(SpareCopies copies) {
      this.copies = copies;
    }
  }

  RemovedJobs(
      Consumer<K, V> real,
      Map<String, Object> settings,
      KeptJobs.Deserializers<K, V> deserializers) {
    this.real = real;
    this.settings = settings;
    this.deserializers = deserializers;
  }

  /** Returns whether any job between the offsets has a copy. A seek may then go before the end. */
  boolean fill(SpareCopies copies, long from, long end) {
    boolean hasAny = !read(copies, from, end).isEmpty();
    if (hasAny) {
      gaps.computeIfAbsent(copies.source(), first -> new Gap(copies)).end = end;
    }
    return hasAny;
  }

  void forget(TopicPartition partition) {
    Gap gap = gaps.remove(partition);
    // A partition that comes straight back stays paused.
    if (gap != null
        && gap.hasPosition
        && !gap.isPausedByOwner
        && real.assignment().contains(partition)) {
      real.resume(List.of(partition));
    }
  }

  @Override
  @SuppressWarnings("unchecked")
  public @Nullable Object invoke(Object view, Method method, Object @Nullable [] given)
      throws Throwable {
    Object[] arguments = given == null ? new Object[0] : given;
    switch (gaps.isEmpty() && interceptors == null ? "" : method.getName()) {
      case "poll" -> {
        return poll((Duration) arguments[0]);
      }
      case "seek" -> {
        long offset =
            arguments[1] instanceof OffsetAndMetadata to ? to.offset() : (Long) arguments[1];
        if (seek((TopicPartition) arguments[0], offset)) {
          return null;
        }
      }
      case "seekToBeginning", "seekToEnd" -> {
        var named = (Collection<TopicPartition>) arguments[0];
        (named.isEmpty() ? real.assignment() : named).forEach(each -> seek(each, Long.MAX_VALUE));
      }
      case "position" -> {
        Gap gap = gaps.get((TopicPartition) arguments[0]);
        if (gap != null && gap.hasPosition) {
          return gap.position;
        }
      }
      case "pause", "resume" -> {
        List<TopicPartition> others = new ArrayList<>((Collection<TopicPartition>) arguments[0]);
        gaps.forEach((partition, gap) -> {
          if (gap.hasPosition && others.remove(partition)) {
            gap.isPausedByOwner = method.getName().equals("pause");
          }
        });
        arguments[0] = others;
      }
      case "paused" -> {
        Set<TopicPartition> paused = new HashSet<>(real.paused());
        running().forEach(gap -> paused.remove(gap.copies.source()));
        return paused;
      }
      case "close" -> {
        gaps.clear();
        if (interceptors != null) {
          interceptors.forEach(ConsumerInterceptor::close);
        }
      }
      default -> {}
    }
    return ConsumerView.forward(real, method, arguments);
  }

  /** Returns whether the offset is in a gap. */
  private boolean seek(TopicPartition partition, long offset) {
    Gap gap = gaps.get(partition);
    if (gap == null) {
      return false;
    } else if (offset < gap.end && !gap.hasPosition) {
      gap.isPausedByOwner = real.paused().contains(partition);
      real.pause(List.of(partition));
      real.seek(partition, gap.end);
    } else if (offset >= gap.end && gap.hasPosition && !gap.isPausedByOwner) {
      real.resume(List.of(partition));
    }
    gap.hasPosition = offset < gap.end;
    gap.position = offset;
    gap.ahead.clear();
    return gap.hasPosition;
  }

  private List<Gap> running() {
    return gaps.values().stream().filter(gap -> gap.hasPosition && !gap.isPausedByOwner).toList();
  }

  private ConsumerRecords<K, V> poll(Duration timeout) {
    if (gaveCopies) {
      gaveCopies = false;
      return real.poll(Duration.ZERO);
    }
    for (Gap gap : running()) {
      List<ConsumerRecord<?, ?>> jobs = next(gap);
      if (!jobs.isEmpty()) {
        gaveCopies = true;
        return intercepted(Screening.asPoll(jobs));
      }
    }
    return real.poll(running().isEmpty() || timeout.compareTo(STEP) < 0 ? timeout : STEP);
  }

  /** As with Kafka, the position stays at a record that cannot be deserialized. */
  private List<ConsumerRecord<?, ?>> next(Gap gap) {
    if (gap.ahead.isEmpty()) {
      gap.ahead.addAll(read(gap.copies, gap.position, gap.end));
    }
    if (gap.ahead.isEmpty()) {
      leave(gap);
    }
    List<ConsumerRecord<?, ?>> jobs = new ArrayList<>();
    Object most =
        settings.getOrDefault(
            ConsumerConfig.MAX_POLL_RECORDS_CONFIG, ConsumerConfig.DEFAULT_MAX_POLL_RECORDS);
    try {
      for (int left = Integer.parseInt(most.toString().strip());
          left > 0 && !gap.ahead.isEmpty();
          left--) {
        jobs.add(deserialized(gap.ahead.element()));
        gap.position = gap.ahead.remove().offset() + 1;
      }
    } catch (RecordDeserializationException failure) {
      boolean mayPass =
          failure.getCause() instanceof Decrypting.Closed closed
              && closed.getCause() instanceof Unopened why
              && why.reason() != Unopened.Reason.DAMAGED;
      if (jobs.isEmpty() && !mayPass) {
        throw failure;
      }
    }
    return jobs;
  }

  /** Retention may have gone on meanwhile. */
  private void leave(Gap gap) {
    TopicPartition partition = gap.copies.source();
    long earliest =
        real.beginningOffsets(List.of(partition), KeptJobs.PATIENCE).getOrDefault(partition, 0L);
    if (earliest > gap.end) {
      gap.end = earliest;
    } else {
      real.seek(partition, gap.end);
      seek(partition, gap.end);
    }
  }

  private List<ConsumerRecord<byte[], byte[]>> read(SpareCopies copies, long from, long end) {
    try (Permit.Scope own = Gate.exempt();
        var reader = SpareCopies.reader(settings)) {
      return copies.read(reader, from, end);
    }
  }

  private ConsumerRecord<K, V> deserialized(ConsumerRecord<byte[], byte[]> raw) {
    Headers headers = new RecordHeaders(raw.headers().toArray());
    var origin = DeserializationExceptionOrigin.KEY;
    try {
      K key =
          raw.key() == null
              ? null
              : deserializers.keys().deserialize(raw.topic(), headers, wrap(raw.key()));
      origin = DeserializationExceptionOrigin.VALUE;
      V value =
          raw.value() == null
              ? null
              : deserializers.values().deserialize(raw.topic(), headers, wrap(raw.value()));
      return new ConsumerRecord<>(
          raw.topic(),
          raw.partition(),
          raw.offset(),
          raw.timestamp(),
          raw.timestampType(),
          raw.serializedKeySize(),
          raw.serializedValueSize(),
          key,
          value,
          headers,
          Optional.empty());
    } catch (RuntimeException failure) {
      throw new RecordDeserializationException(
          origin,
          Refetches.partitionOf(raw),
          raw.offset(),
          raw.timestamp(),
          raw.timestampType(),
          wrap(raw.key()),
          wrap(raw.value()),
          headers,
          "a kept job's copy cannot be deserialized",
          failure);
    }
  }

  private static @Nullable ByteBuffer wrap(byte @Nullable [] bytes) {
    return bytes == null ? null : ByteBuffer.wrap(bytes);
  }

  /**
   * The consumer's own interceptors are out of reach, so copies meet others of the same classes.
   */
  @SuppressWarnings("unchecked")
  private ConsumerRecords<K, V> intercepted(ConsumerRecords<K, V> copies) {
    if (interceptors == null) {
      String name = ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG;
      var only =
          new ConfigDef().define(name, ConfigDef.Type.LIST, "", ConfigDef.Importance.LOW, "");
      List<?> made =
          new AbstractConfig(only, settings, false)
              .getConfiguredInstances(name, ConsumerInterceptor.class);
      interceptors = (List<ConsumerInterceptor<K, V>>) made;
    }
    ConsumerRecords<K, V> records = copies;
    for (ConsumerInterceptor<K, V> interceptor : interceptors) {
      try {
        records = interceptor.onConsume(records);
      } catch (RuntimeException failure) {
        Encoder.passOver(interceptor, failure);
      }
    }
    return records;
  }
}
