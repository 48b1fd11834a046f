package io.fenceline.kafka;

import io.fenceline.encryption.Unopened;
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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.errors.RecordDeserializationException.DeserializationExceptionOrigin;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/**
 * Stands before a consumer, and lets it read in a stretch that the broker has removed, as if that
 * held just the jobs which have {@link SpareCopies}. While a partition's position is in such a gap,
 * the real consumer is paused. Only the consumer's thread uses it.
 */
final class RemovedJobs<K, V> implements InvocationHandler {
  private static final System.Logger LOG = System.getLogger(KeptJobs.class.getName());
  private static final Duration STEP = Duration.ofMillis(100);

  private final Consumer<K, V> real;
  private final Map<String, Object> settings;
  private final KeptJobs.@Nullable Deserializers<K, V> deserializers;
  private final CopyFinder finder;
  private final Surroundings around;
  private final Map<TopicPartition, Gap> gaps = new HashMap<>();
  private @Nullable List<ConsumerInterceptor<K, V>> interceptors;

  /** Whether the last poll returned copies. The next is a real one, which the group needs. */
  private boolean gaveCopies;

  private final class Gap {
    final TopicPartition partition;
    final long start;
    long end;
    long position;
    final Deque<ConsumerRecord<byte[], byte[]>> ahead = new ArrayDeque<>();
    boolean isPausedByOwner;
    long nextTryNanos = around.nanoTime();
    String trouble = "";

    Gap(TopicPartition partition, long start, long end) {
      this.partition = partition;
      this.start = start;
      this.end = end;
      position = start;
    }

    void waitsFor(Throwable why) {
      String now =
          "paused at %s@%d, which is gone, until its spare copies can be read: %s"
              .formatted(partition, position, why.getMessage());
      if (!now.equals(trouble)) {
        LOG.log(System.Logger.Level.ERROR, now);
      }
      trouble = now;
    }
  }

  /** With no deserializers, the finder must give no copies. */
  RemovedJobs(
      Consumer<K, V> real,
      Map<String, Object> settings,
      KeptJobs.@Nullable Deserializers<K, V> deserializers,
      CopyFinder finder,
      Surroundings around) {
    this.around = around;
    this.real = real;
    this.settings = settings;
    this.deserializers = deserializers;
    this.finder = finder;
  }

  /**
   * Takes a running partition back into a hole that it has jumped over, if that may hide kept jobs,
   * and says whether it did. It does not call the consumer, so it cannot fail a poll's records.
   */
  boolean goesBackInto(TopicPartition partition, long from, long end) {
    long start =
        from >= end || gaps.containsKey(partition)
            ? end
            : finder.firstInDoubt(partition, from, end);
    if (start < end) {
      gaps.put(partition, new Gap(partition, start, end));
    }
    return start < end;
  }

  void forget(TopicPartition partition) {
    Gap gap = gaps.get(partition);
    // A partition that comes straight back stays paused.
    if (gap != null && !gap.isPausedByOwner && real.assignment().contains(partition)) {
      real.resume(List.of(partition));
    }
    gaps.remove(partition);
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
        (named.isEmpty() ? real.assignment() : named).forEach(this::forget);
      }
      case "position" -> {
        Gap gap = gaps.get((TopicPartition) arguments[0]);
        if (gap != null) {
          return gap.position;
        }
      }
      case "pause", "resume" -> {
        List<TopicPartition> others = new ArrayList<>((Collection<TopicPartition>) arguments[0]);
        gaps.forEach((partition, gap) -> {
          if (others.remove(partition)) {
            gap.isPausedByOwner = method.getName().equals("pause");
          }
        });
        arguments[0] = others;
      }
      case "paused" -> {
        Set<TopicPartition> paused = new HashSet<>(real.paused());
        running().forEach(gap -> paused.remove(gap.partition));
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

  /** Returns whether the offset is in the partition's gap. Any other ends the gap. */
  private boolean seek(TopicPartition partition, long offset) {
    Gap gap = gaps.get(partition);
    if (gap == null) {
      return false;
    } else if (offset < gap.start || offset >= gap.end) {
      real.seek(partition, offset);
      forget(partition);
      return false;
    }
    gap.position = offset;
    gap.ahead.clear();
    return true;
  }

  private List<Gap> running() {
    return gaps.values().stream().filter(gap -> !gap.isPausedByOwner).toList();
  }

  private ConsumerRecords<K, V> poll(Duration timeout) {
    gaps.keySet().retainAll(real.assignment());
    real.pause(Set.copyOf(gaps.keySet()));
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
    if (gap.ahead.isEmpty() && around.nanoTime() - gap.nextTryNanos >= 0) {
      readOn(gap);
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
      } else if (jobs.isEmpty()) {
        gap.waitsFor(Objects.requireNonNull(failure.getCause()));
      }
    }
    return jobs;
  }

  private void readOn(Gap gap) {
    CopyFinder.Found found;
    try {
      found = finder.read(gap.partition, gap.start, gap.position, gap.end);
    } catch (InterruptException stopping) {
      throw stopping;
    } catch (KafkaException unanswered) {
      gap.waitsFor(unanswered);
      gap.nextTryNanos = around.nanoTime() + KeptJobs.PATIENCE.toNanos();
      return;
    }
    if (found != null) {
      gap.end = found.end();
      gap.ahead.addAll(found.jobs());
      if (gap.ahead.isEmpty()) {
        seek(gap.partition, gap.end);
      }
    }
  }

  private ConsumerRecord<K, V> deserialized(ConsumerRecord<byte[], byte[]> raw) {
    var opening = Objects.requireNonNull(deserializers);
    Headers headers = new RecordHeaders(raw.headers().toArray());
    var origin = DeserializationExceptionOrigin.KEY;
    try {
      K key =
          raw.key() == null
              ? null
              : opening.keys().deserialize(raw.topic(), headers, wrap(raw.key()));
      origin = DeserializationExceptionOrigin.VALUE;
      V value =
          raw.value() == null
              ? null
              : opening.values().deserialize(raw.topic(), headers, wrap(raw.value()));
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

  @Nullable ConsumerRecord<?, ?> interceptAgain(ConsumerRecord<?, ?> record) {
    var results = intercepted(Screening.asPoll(List.of(record))).iterator();
    return results.hasNext() ? results.next() : null;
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
      Map<String, Object> screened = new HashMap<>(settings);
      screened.put(name, Screening.interceptorsIn(settings));
      List<?> made =
          new AbstractConfig(only, screened, false)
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
