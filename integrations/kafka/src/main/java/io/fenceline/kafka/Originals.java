package io.fenceline.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/** Makes the keys and values of one poll again from their bytes, if a job could change them. */
final class Originals {
  private final IdentityHashMap<Object, Supplier<@Nullable Object>> makers =
      new IdentityHashMap<>();

  /** Shows a record to interceptors, and returns what they make of it, if anything. */
  interface Interception {
    @Nullable ConsumerRecord<?, ?> apply(ConsumerRecord<?, ?> record);
  }

  void note(Object part, Supplier<@Nullable Object> maker) {
    makers.put(part, maker);
  }

  /**
   * Call it before interceptors get these records, and give the returned step what they make of
   * them. A key or value of theirs is made again by showing them the original record once more.
   */
  Consumer<Iterable<? extends ConsumerRecord<?, ?>>> beforeInterceptors(
      Iterable<? extends ConsumerRecord<?, ?>> shown, Interception again) {
    List<ConsumerRecord<?, ?>> saved = new ArrayList<>();
    shown.forEach(record -> saved.add(with(record, record.key(), record.value())));
    return results -> {
      Map<String, ConsumerRecord<?, ?>> byPlace = new HashMap<>();
      for (ConsumerRecord<?, ?> result : results) {
        if (isUnknown(result.key()) || isUnknown(result.value())) {
          if (byPlace.isEmpty()) {
            saved.forEach(record -> byPlace.put(placeOf(record), record));
          }
          // An interceptor may also have renamed the topic.
          var source = saved.size() == 1 ? saved.get(0) : byPlace.get(placeOf(result));
          noteMade(result, source, again, ConsumerRecord::key);
          noteMade(result, source, again, ConsumerRecord::value);
        }
      }
    };
  }

  private void noteMade(
      ConsumerRecord<?, ?> result,
      @Nullable ConsumerRecord<?, ?> source,
      Interception again,
      Function<ConsumerRecord<?, ?>, @Nullable Object> partOf) {
    Object part = partOf.apply(result);
    if (part != null && isUnknown(part)) {
      note(
          part,
          () -> {
            if (source == null) {
              throw new IllegalStateException("an interceptor has made up " + placeOf(result));
            }
            ConsumerRecord<?, ?> fresh = with(source, of(source.key()), of(source.value()));
            ConsumerRecord<?, ?> remade = again.apply(fresh);
            return partOf.apply(remade == null ? fresh : remade);
          });
    }
  }

  private boolean isUnknown(@Nullable Object part) {
    return Refetches.mayChange(part) && !makers.containsKey(part);
  }

  private static String placeOf(ConsumerRecord<?, ?> record) {
    return Refetches.partitionOf(record) + "@" + record.offset();
  }

  private static ConsumerRecord<?, ?> with(
      ConsumerRecord<?, ?> record, @Nullable Object key, @Nullable Object value) {
    return new ConsumerRecord<>(
        record.topic(),
        record.partition(),
        record.offset(),
        record.timestamp(),
        record.timestampType(),
        record.serializedKeySize(),
        record.serializedValueSize(),
        key,
        value,
        new RecordHeaders(record.headers().toArray()),
        record.leaderEpoch());
  }

  /** Anything that was not noted is returned as it is. */
  @Nullable Object of(@Nullable Object part) {
    Supplier<@Nullable Object> maker = makers.get(part);
    if (maker == null) {
      return part;
    }
    Object fresh = maker.get();
    if (fresh != null) {
      makers.put(fresh, maker);
    }
    return fresh;
  }
}
