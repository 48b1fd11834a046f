package io.fenceline.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.apache.kafka.clients.producer.ProducerConfig.INTERCEPTOR_CLASSES_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.PARTITIONER_CLASS_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.PARTITIONER_IGNORE_KEYS_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG;

import io.fenceline.base.Ticket;
import io.fenceline.data.Tickets;
import io.fenceline.guard.Refused;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Runs the application's interceptors, serializers and partitioner, which Kafka's client would run
 * after the check. Here they come before it, so none can remove a record's deadline or tickets.
 */
final class Encoder<K, V> implements AutoCloseable {
  /** The settings that name what it runs. */
  static final Set<String> SETTINGS =
      Set.of(
          INTERCEPTOR_CLASSES_CONFIG,
          KEY_SERIALIZER_CLASS_CONFIG,
          VALUE_SERIALIZER_CLASS_CONFIG,
          PARTITIONER_CLASS_CONFIG);

  private static final System.Logger LOG = System.getLogger(GuardedProducer.class.getName());

  /** A record that lacks only its partition and its timestamp. */
  static final class Encoded {
    final ProducerRecord<?, ?> source;
    final byte @Nullable [] key;
    final byte @Nullable [] value;
    final List<Header> headers;
    private final List<Ticket> tickets;

    /** Those of the headers that the key's serializer added, and that its deserializer needs. */
    private final List<Header> ofKey;

    private Encoded(
        ProducerRecord<?, ?> source,
        byte @Nullable [] key,
        byte @Nullable [] value,
        List<Header> headers,
        List<Ticket> tickets,
        List<Header> ofKey) {
      this.source = source;
      this.key = key;
      this.value = value;
      this.headers = headers;
      this.tickets = tickets;
      this.ofKey = ofKey;
    }

    /** For a record whose bytes a topic already holds. */
    static Encoded asItIs(ProducerRecord<byte[], byte[]> record) {
      List<Header> headers = List.of(record.headers().toArray());
      return new Encoded(record, record.key(), record.value(), headers, List.of(), List.of());
    }

    /** False for a deletion marker, and for a job that is encrypted already. */
    boolean isPlainJob() {
      return !tickets.isEmpty();
    }

    boolean asksForEncryption() {
      return source.headers().lastHeader(EncryptedRecords.HEADER) != null;
    }

    /** It shows no tickets, so a consumer that cannot decrypt runs no job on its bytes. */
    Encoded encrypted(EncryptedRecords records) throws Refused {
      List<Header> hidden = new ArrayList<>(headers);
      List<Header> shown = new ArrayList<>();
      for (Header header : ofKey) {
        if (hidden.remove(header)) {
          shown.add(header);
        }
      }
      byte[] stored = records.encrypt(tickets, key, value, hidden);
      // Compaction must still take it for a deletion, though no consumer may.
      boolean staysNull = key != null && value == null;
      shown.add(new RecordHeader(EncryptedRecords.HEADER, staysNull ? stored : new byte[0]));
      if (staysNull) {
        shown.add(new RecordHeader(Tickets.HEADER, null));
      }
      return new Encoded(source, key, staysNull ? null : stored, shown, List.of(), List.of());
    }

    String topic() {
      return source.topic();
    }

    /** With bytes of its own, since a serializer may return an array that the sender uses again. */
    Encoded detached() {
      return new Encoded(
          source, copyOf(key), copyOf(value), copyOf(headers), tickets, copyOf(ofKey));
    }

    private static byte @Nullable [] copyOf(byte @Nullable [] bytes) {
      return bytes == null ? null : bytes.clone();
    }

    private static List<Header> copyOf(List<Header> headers) {
      List<Header> copies = new ArrayList<>(headers.size());
      headers.forEach(each -> copies.add(new RecordHeader(each.key(), copyOf(each.value()))));
      return copies;
    }

    /** About how many bytes it has. */
    int size() {
      int size = lengthOf(key) + lengthOf(value);
      for (Header header : headers) {
        size += header.key().length() + lengthOf(header.value());
      }
      return size;
    }

    private static int lengthOf(byte @Nullable [] bytes) {
      return bytes == null ? 0 : bytes.length;
    }

    ProducerRecord<byte[], byte[]> stamped(int partition, long timestamp) {
      return new ProducerRecord<>(topic(), partition, timestamp, key, value, headers);
    }
  }

  private final Serializer<K> keys;
  private final Serializer<V> values;
  private final List<ProducerInterceptor<K, V>> interceptors;
  private final @Nullable Partitioner partitioner;
  private final boolean ignoresKeys;

  @SuppressWarnings("unchecked") // Kafka's settings name classes, which have no type arguments.
  Encoder(
      Map<String, Object> settings, @Nullable Serializer<K> keys, @Nullable Serializer<V> values) {
    Map<String, Object> all = new HashMap<>(settings);
    if (keys != null) {
      all.put(KEY_SERIALIZER_CLASS_CONFIG, keys.getClass());
    }
    if (values != null) {
      all.put(VALUE_SERIALIZER_CLASS_CONFIG, values.getClass());
    }
    var config = new ProducerConfig(all);
    this.keys = keys != null ? keys : serializer(config, KEY_SERIALIZER_CLASS_CONFIG, true);
    this.values =
        values != null ? values : serializer(config, VALUE_SERIALIZER_CLASS_CONFIG, false);
    List<?> made =
        config.getConfiguredInstances(INTERCEPTOR_CLASSES_CONFIG, ProducerInterceptor.class);
    interceptors = (List<ProducerInterceptor<K, V>>) made;
    partitioner = config.getConfiguredInstance(PARTITIONER_CLASS_CONFIG, Partitioner.class);
    ignoresKeys = config.getBoolean(PARTITIONER_IGNORE_KEYS_CONFIG);
  }

  @SuppressWarnings("unchecked")
  private static <T> Serializer<T> serializer(ProducerConfig config, String name, boolean isKey) {
    Serializer<T> made = config.getConfiguredInstance(name, Serializer.class);
    made.configure(config.originals(), isKey);
    return made;
  }

  /** Without tickets, the record is a deletion marker. */
  Encoded encode(ProducerRecord<K, V> given, List<Ticket> tickets, List<Ticket> readers) {
    // A copy, since the given record's headers may be shared with another job.
    ProducerRecord<K, V> record = copy(given);
    for (ProducerInterceptor<K, V> interceptor : interceptors) {
      try {
        record = copy(interceptor.onSend(record));
      } catch (RuntimeException failure) {
        passOver(interceptor, failure);
      }
    }
    Headers headers = record.headers();
    Header[] before = headers.toArray();
    byte[] key = keys.serialize(record.topic(), headers, record.key());
    List<Header> ofKey = added(before, headers);
    byte[] value = values.serialize(record.topic(), headers, record.value());
    // What is left of a job that has no key and no value still says whose it was.
    if (!tickets.isEmpty() || key != null) {
      headers.remove(Tickets.HEADER).remove(Jobs.READERS);
    }
    if (tickets.isEmpty()) {
      headers.remove(EncryptedRecords.HEADER);
    }
    if (!readers.isEmpty()) {
      headers.add(Jobs.READERS, Tickets.format(readers).getBytes(US_ASCII));
    }
    if (!tickets.isEmpty()) {
      headers.add(Tickets.HEADER, Tickets.format(tickets).getBytes(US_ASCII));
    }
    return new Encoded(record, key, value, Arrays.asList(headers.toArray()), tickets, ofKey);
  }

  /** By identity, since a serializer may replace a copied header with an equal one. */
  @SuppressWarnings("ReferenceEquality")
  private static List<Header> added(Header[] before, Headers now) {
    List<Header> added = new ArrayList<>(Arrays.asList(now.toArray()));
    for (Header old : before) {
      added.removeIf(header -> header == old);
    }
    return added;
  }

  private ProducerRecord<K, V> copy(ProducerRecord<K, V> record) {
    List<Header> headers = Arrays.asList(record.headers().toArray());
    return new ProducerRecord<>(
        record.topic(), record.partition(), null, record.key(), record.value(), headers);
  }

  /**
   * Chooses as Kafka's client does.
   *
   * @param turn picks among the partitions that have a leader, for a record without a key
   */
  int partition(Encoded record, List<PartitionInfo> partitions, int turn) {
    ProducerRecord<?, ?> source = record.source;
    if (source.partition() != null) {
      return source.partition();
    }
    if (partitioner != null) {
      var nodes = partitions.stream().map(PartitionInfo::leader).filter(Objects::nonNull).toList();
      var cluster = new Cluster(null, Set.copyOf(nodes), partitions, Set.of(), Set.of());
      return partitioner.partition(
          source.topic(), source.key(), record.key, source.value(), record.value, cluster);
    }
    if (record.key != null && !ignoresKeys) {
      return Utils.toPositive(Utils.murmur2(record.key)) % partitions.size();
    }
    for (int i = 0; i < partitions.size(); i++) {
      PartitionInfo partition = partitions.get(Math.floorMod((long) turn + i, partitions.size()));
      if (partition.leader() != null) {
        return partition.partition();
      }
    }
    return 0;
  }

  void acknowledge(@Nullable RecordMetadata stored, @Nullable Exception failure) {
    for (ProducerInterceptor<K, V> interceptor : interceptors) {
      try {
        interceptor.onAcknowledgement(stored, failure);
      } catch (RuntimeException own) {
        passOver(interceptor, own);
      }
    }
  }

  /** As Kafka's client does, but without the message, which may quote the record. */
  static void passOver(Object interceptor, RuntimeException failure) {
    LOG.log(
        System.Logger.Level.WARNING,
        "{0} threw {1}, and was passed over",
        interceptor.getClass().getName(),
        failure.getClass().getName());
  }

  @Override
  public void close() {
    try (keys;
        values;
        partitioner) {
      interceptors.forEach(ProducerInterceptor::close);
    }
  }
}
