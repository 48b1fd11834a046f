package io.fenceline.kafka;

import static org.apache.kafka.clients.consumer.ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/**
 * One poll, from which the records that must not run now are taken out.
 *
 * <p>Kafka runs an application's interceptors inside the poll. So {@link First} stands before them,
 * and also keeps from them each record that stayed encrypted, whose null value looks like a
 * deletion.
 */
public final class Screening {
  private static final ThreadLocal<@Nullable Screening> UNDER_WAY = new ThreadLocal<>();

  /** Chooses the indexes of those of a partition's records that the owner is given. */
  interface Admission {
    BitSet apply(
        TopicPartition partition,
        List<? extends ConsumerRecord<?, ?>> records,
        List<QueuedJob> jobs);
  }

  private final Admission admit;
  private final PolledBytes bytes;

  /** A deserializer is told no offset, but it is given the record's own headers. */
  private final IdentityHashMap<Headers, Long> lanes = new IdentityHashMap<>();

  private final List<ConsumerRecord<?, ?>> hidden = new ArrayList<>();
  private boolean isDone;

  /** Null unless the consumer's owner needs them. */
  private final @Nullable Originals originals;

  private final Originals.Interception again;
  private java.util.function.Consumer<Iterable<? extends ConsumerRecord<?, ?>>> afterInterceptors =
      results -> {};

  /** The interceptor that {@link #interceptorsIn} puts first. */
  public static final class First implements ConsumerInterceptor<Object, Object> {
    @Override
    public ConsumerRecords<Object, Object> onConsume(ConsumerRecords<Object, Object> polled) {
      Screening poll = UNDER_WAY.get();
      return poll == null ? polled : poll.forInterceptors(polled);
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
  }

  Screening(
      Admission admit,
      PolledBytes bytes,
      @Nullable Originals originals,
      Originals.Interception again) {
    this.again = again;
    this.originals = originals;
    this.admit = admit;
    this.bytes = bytes;
  }

  /** The setting {@code interceptor.classes} for a consumer that {@link KeptJobs} stands before. */
  public static String interceptorsIn(Map<String, ?> settings) {
    String name = INTERCEPTOR_CLASSES_CONFIG;
    var own = (List<?>) ConfigDef.parseType(name, settings.get(name), ConfigDef.Type.LIST);
    return own == null || own.isEmpty()
        ? ""
        : Stream.concat(Stream.of(First.class), own.stream())
            .map(each -> each instanceof Class<?> type ? type.getName() : each.toString())
            .distinct()
            .collect(Collectors.joining(","));
  }

  /** Moves the records that stayed encrypted to the list, and returns the others. */
  public static <K, V> ConsumerRecords<K, V> withoutUnopened(
      ConsumerRecords<K, V> polled, List<ConsumerRecord<?, ?>> unopened) {
    List<ConsumerRecord<?, ?>> others = new ArrayList<>();
    polled.forEach(
        record -> (EncryptedRecords.isUnopened(record.headers()) ? unopened : others).add(record));
    return others.size() == polled.count() ? polled : asPoll(others);
  }

  /** Undoes {@link #withoutUnopened}, for what interceptors have made of the others. */
  public static <K, V> ConsumerRecords<K, V> withUnopened(
      ConsumerRecords<K, V> others, List<ConsumerRecord<?, ?>> unopened) {
    if (unopened.isEmpty()) {
      return others;
    }
    List<ConsumerRecord<?, ?>> all = new ArrayList<>(unopened);
    others.forEach(all::add);
    all.sort(Comparator.comparingLong(ConsumerRecord::offset));
    return asPoll(all);
  }

  /** Groups records by partition. Kafka 3.9 has no other constructor. */
  @SuppressWarnings({"unchecked", "deprecation", "removal"})
  public static <K, V> ConsumerRecords<K, V> asPoll(List<ConsumerRecord<?, ?>> some) {
    Map<TopicPartition, List<ConsumerRecord<K, V>>> records = new LinkedHashMap<>();
    for (ConsumerRecord<?, ?> record : some) {
      records
          .computeIfAbsent(Refetches.partitionOf(record), first -> new ArrayList<>())
          .add((ConsumerRecord<K, V>) record);
    }
    return new ConsumerRecords<>(records);
  }

  /** Whether a held record that this thread deserializes will be kept. */
  static boolean isUnderWay() {
    return UNDER_WAY.get() != null;
  }

  /** Those of the poll that is under way on this thread, if it has any. */
  static @Nullable Originals originals() {
    Screening poll = UNDER_WAY.get();
    return poll == null ? null : poll.originals;
  }

  static void note(Headers ofRecord, boolean isKey, ByteBuffer data) {
    Screening poll = UNDER_WAY.get();
    if (poll != null) {
      poll.bytes.note(ofRecord, isKey, data);
      if (isKey) {
        poll.lanes.put(ofRecord, QueuedJob.laneOf(data));
      }
    }
  }

  <K, V> ConsumerRecords<K, V> poll(Consumer<K, V> consumer, Duration timeout) {
    Screening outer = UNDER_WAY.get();
    UNDER_WAY.set(this);
    try {
      ConsumerRecords<K, V> polled = consumer.poll(timeout);
      afterInterceptors.accept(polled);
      return isDone ? withUnopened(polled, hidden) : screen(polled);
    } finally {
      UNDER_WAY.set(outer);
    }
  }

  private <K, V> ConsumerRecords<K, V> forInterceptors(ConsumerRecords<K, V> polled) {
    ConsumerRecords<K, V> shown = withoutUnopened(screen(polled), hidden);
    if (originals != null) {
      afterInterceptors = originals.beforeInterceptors(shown, again);
    }
    return shown;
  }

  private <K, V> ConsumerRecords<K, V> screen(ConsumerRecords<K, V> polled) {
    List<ConsumerRecord<?, ?>> admitted = new ArrayList<>(polled.count());
    for (TopicPartition partition : polled.partitions()) {
      List<ConsumerRecord<K, V>> records = polled.records(partition);
      List<QueuedJob> jobs = new ArrayList<>(records.size());
      records.forEach(record -> jobs.add(QueuedJob.of(record, lanes.get(record.headers()))));
      if (!jobs.isEmpty()) {
        bytes.polled(partition, records);
        admit.apply(partition, records, jobs).stream()
            .forEach(index -> admitted.add(records.get(index)));
      }
    }
    isDone = true;
    return admitted.size() == polled.count() ? polled : asPoll(admitted);
  }
}
