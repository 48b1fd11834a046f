package io.fenceline.kafka;

import static org.apache.kafka.clients.consumer.ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG;

import io.fenceline.encryption.Unopened;
import io.fenceline.guard.Guard;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Opens encrypted records before an application's deserializer, for a consumer other than {@link
 * GuardedConsumer}. A consumer needs one for its keys and one for its values.
 *
 * <p>A revoked record comes out with its tickets and a null value, so run each job under the
 * tickets that {@link Jobs#of} finds. A record that cannot be opened now fails the poll, unless
 * {@link ClosedRecords} waits for it.
 *
 * @param <T> the key's or the value's type
 */
public final class Decrypting<T> implements Deserializer<T>, ClusterResourceListener {
  /** A record stays encrypted. The cause is an {@link Unopened}, or a failure of the guard's. */
  static final class Closed extends RuntimeException {
    /** Whether another try would fail too. */
    final BooleanSupplier stillHolds;

    Closed(Exception why, BooleanSupplier stillHolds) {
      super(why.getMessage(), why, true, false);
      this.stillHolds = stillHolds;
    }
  }

  /** Carries the key's bytes to the value's deserializer, which Kafka does not give them. */
  private static final class KeyBytes extends RecordHeader {
    KeyBytes(byte[] key) {
      super(EncryptedRecords.HEADER, key);
    }
  }

  private final EncryptedRecords records;
  private final Set<String> exceptTopics;
  private final boolean isKey;
  private @Nullable Deserializer<T> inner;

  /** How often the consumer has got metadata from its brokers. */
  final AtomicLong metadataVersion = new AtomicLong();

  /**
   * Stands before a deserializer.
   *
   * @param settings the consumer's
   * @param inner null for the one that the settings name, which {@link #configure} then makes
   * @param exceptTopics those whose jobs the consumer does not check, so that none may be opened
   */
  public Decrypting(
      Guard guard,
      Map<String, ?> settings,
      @Nullable Deserializer<T> inner,
      boolean isKey,
      Set<String> exceptTopics) {
    records = new EncryptedRecords(guard, settings);
    this.inner = inner;
    this.isKey = isKey;
    this.exceptTopics = exceptTopics;
  }

  /** Makes the deserializer that the settings name, unless there is one. */
  public Decrypting<T> complete(Map<String, ?> settings) {
    if (inner == null) {
      configure(settings, isKey);
    }
    return this;
  }

  @Override
  @SuppressWarnings("unchecked") // Kafka's settings name classes, which have no type arguments.
  public void configure(Map<String, ?> settings, boolean forKeys) {
    if (inner == null) {
      String name = isKey ? KEY_DESERIALIZER_CLASS_CONFIG : VALUE_DESERIALIZER_CLASS_CONFIG;
      var only = new ConfigDef().define(name, ConfigDef.Type.CLASS, ConfigDef.Importance.HIGH, "");
      inner =
          new AbstractConfig(only, settings, false).getConfiguredInstance(name, Deserializer.class);
    }
    inner.configure(settings, isKey);
  }

  @Override
  public T deserialize(String topic, byte[] data) {
    return inner().deserialize(topic, data);
  }

  @Override
  public @Nullable T deserialize(String topic, Headers headers, ByteBuffer data) {
    if (data != null) {
      Screening.note(headers, isKey, data);
    }
    return markOf(topic, headers) == null
        ? fromPlain(topic, headers, data)
        : deserialize(topic, headers, Utils.toArray(data));
  }

  /** Kafka calls this for the key and then for the value, but for neither if it is null. */
  @Override
  public @Nullable T deserialize(String topic, Headers headers, byte[] data) {
    Header mark = markOf(topic, headers);
    byte[] plain = data;
    if (mark != null && !isKey) {
      plain = open(mark instanceof KeyBytes ? mark.value() : null, data, headers);
    } else if (mark != null && mark.value() != null && mark.value().length > 0) {
      // The record has no value, so the mark holds its headers.
      var unused = open(data, mark.value(), headers);
    } else if (mark != null) {
      headers.add(new KeyBytes(data));
    }
    return plain == null ? null : fromPlain(topic, headers, ByteBuffer.wrap(plain));
  }

  private @Nullable T fromPlain(String topic, Headers headers, ByteBuffer plain) {
    Originals originals = Screening.originals();
    if (originals == null || plain == null) {
      return inner().deserialize(topic, headers, plain);
    }
    // A deserializer uses its buffer up, and may remove the headers that name a type.
    ByteBuffer unread = plain.duplicate();
    Header[] given = headers.toArray();
    T part = inner().deserialize(topic, headers, plain);
    if (part != null && Refetches.mayChange(part)) {
      byte[] bytes = Utils.toArray(unread);
      originals.note(
          part,
          () ->
              inner()
                  .deserialize(
                      topic, new RecordHeaders(given.clone()), ByteBuffer.wrap(bytes.clone())));
    }
    return part;
  }

  @Override
  public void onUpdate(ClusterResource cluster) {
    metadataVersion.incrementAndGet();
    if (inner instanceof ClusterResourceListener listener) {
      listener.onUpdate(cluster);
    }
  }

  @Override
  public void close() {
    if (inner != null) {
      inner.close();
    }
  }

  /** Kafka logs this whenever a record stays closed. */
  @Override
  public String toString() {
    return "Fenceline's decryption before " + inner;
  }

  /** Whether it opens that topic's records. */
  boolean opensTopic(String topic) {
    return !exceptTopics.contains(topic);
  }

  private Deserializer<T> inner() {
    return Objects.requireNonNull(inner, "the deserializer was never configured");
  }

  private @Nullable Header markOf(String topic, Headers headers) {
    return opensTopic(topic) ? headers.lastHeader(EncryptedRecords.HEADER) : null;
  }

  private byte @Nullable [] open(byte @Nullable [] key, byte[] stored, Headers headers) {
    try {
      return records.open(key, stored, headers);
    } catch (Unopened | RuntimeException why) {
      throw new Closed(why, () -> !opens(key, stored));
    }
  }

  private boolean opens(byte @Nullable [] key, byte[] stored) {
    try {
      var unused = records.open(key, stored, new RecordHeaders());
      return true;
    } catch (Unopened still) {
      return false;
    }
  }
}
