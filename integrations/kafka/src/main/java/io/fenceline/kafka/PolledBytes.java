package io.fenceline.kafka;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The records of one poll as their topic has them. It copies no bytes until one is asked for. */
final class PolledBytes {
  private static final class Parts {
    final Header[] headers;
    @Nullable ByteBuffer key;
    @Nullable ByteBuffer value;

    Parts(Headers asStored) {
      headers = asStored.toArray();
    }
  }

  /** A deserializer is told no offset, but it is given the record's own headers. */
  private final IdentityHashMap<Headers, Parts> parts = new IdentityHashMap<>();

  private final Map<TopicPartition, List<? extends ConsumerRecord<?, ?>>> records = new HashMap<>();

  /** Call it before anything has read the bytes or changed the headers. */
  void note(Headers ofRecord, boolean isKey, ByteBuffer data) {
    Parts own = parts.computeIfAbsent(ofRecord, Parts::new);
    if (isKey) {
      own.key = data.duplicate();
    } else {
      own.value = data.duplicate();
    }
  }

  void polled(TopicPartition partition, List<? extends ConsumerRecord<?, ?>> inOrder) {
    records.put(partition, inOrder);
  }

  /** Empty unless the deserializers have shown all of it. */
  Optional<ConsumerRecord<byte[], byte[]>> at(TopicPartition partition, long offset) {
    List<? extends ConsumerRecord<?, ?>> polled = records.getOrDefault(partition, List.of());
    int index =
        Collections.<ConsumerRecord<?, ?>>binarySearch(
            polled,
            new ConsumerRecord<>(partition.topic(), partition.partition(), offset, null, null),
            Comparator.comparingLong(ConsumerRecord::offset));
    ConsumerRecord<?, ?> record = index < 0 ? null : polled.get(index);
    Parts own = record == null ? null : parts.get(record.headers());
    if (record == null
        || own == null
        || sizeOf(own.key) != record.serializedKeySize()
        || sizeOf(own.value) != record.serializedValueSize()) {
      return Optional.empty();
    }
    // A header may point into the whole fetch until it is read.
    var headers = new RecordHeaders();
    for (Header header : own.headers) {
      headers.add(header.key(), header.value());
    }
    return Optional.of(
        CopyCipher.inPlaceOf(
            record, Utils.toNullableArray(own.key), Utils.toNullableArray(own.value), headers));
  }

  private static int sizeOf(@Nullable ByteBuffer part) {
    return part == null ? ConsumerRecord.NULL_SIZE : part.remaining();
  }
}
