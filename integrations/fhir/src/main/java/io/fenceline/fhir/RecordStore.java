package io.fenceline.fhir;

import static io.fenceline.client.FencelineClient.await;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import io.fenceline.client.ConsentRecord;
import io.fenceline.client.FencelineClient;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * One kind of record in the log. A value is the format's version, a colon, and the record's JSON,
 * deflated and in Base64.
 *
 * @param prefix of this kind's keys
 * @param empty stands for one that was never written
 */
record RecordStore<T>(FencelineClient client, String prefix, Class<T> type, T empty) {
  /** The log's limits on one call, and on one value. */
  static final int AT_ONCE = 50;

  private static final int MAX_BYTES = 64_000;
  private static final int RESERVE_BYTES = 8_000;
  private static final String FORMAT = "1:";

  /** Only for a record that has {@link Doubts}, so that older programs read all others. */
  private static final String WITH_DOUBTS = "2:";

  /**
   * Only for an id that is {@linkplain IdRecord#namelessFromAPart deleted or a draft in a part of
   * an export}.
   */
  private static final String WITH_ORIGIN = "3:";

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .registerModule(
              new SimpleModule()
                  .addSerializer(Instant.class, ToStringSerializer.instance)
                  .addDeserializer(Instant.class, new InstantReader()));

  record Stored<T>(String name, long revision, T value, boolean restored) {}

  /** A new value for a record, as long as that is still at this revision. */
  record Update(String name, long revision, String encoded) {
    boolean fits() {
      return encoded.length() <= MAX_BYTES;
    }

    /** Whether it leaves the room that withdrawals and their holds may need. */
    boolean leavesRoom() {
      return encoded.length() <= MAX_BYTES - RESERVE_BYTES;
    }
  }

  List<Stored<T>> read(List<String> names) {
    return await(client.readConsentRecords(names.stream().map(prefix::concat).toList())).stream()
        .map(row ->
            new Stored<>(
                row.key().substring(prefix.length()),
                row.revision(),
                row.value().isEmpty() ? empty : decode(row.value(), type),
                row.restored()))
        .toList();
  }

  static Update update(Stored<?> stored, Object value) {
    return new Update(stored.name, stored.revision, encode(value));
  }

  static String encode(Object value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (var deflated = new DeflaterOutputStream(bytes)) {
      deflated.write(JSON.writeValueAsBytes(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return formatOf(value) + Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  private static String formatOf(Object value) {
    if (value instanceof IdRecord id && id.namelessFromAPart()) {
      return WITH_ORIGIN;
    }
    return value instanceof PatientRecord record && record.inDoubt() != null ? WITH_DOUBTS : FORMAT;
  }

  static <V> V convert(Object value, Class<V> type) {
    return JSON.convertValue(value, type);
  }

  static int digest(Object value) {
    CRC32C digest = new CRC32C();
    try {
      digest.update(JSON.writeValueAsBytes(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return (int) digest.getValue();
  }

  /** Returns the names of those that were not written, since someone else had changed them. */
  Set<String> write(List<Update> updates) {
    Set<String> lost = new HashSet<>();
    if (updates.isEmpty()) {
      return lost;
    }
    List<ConsentRecord> rows =
        updates.stream()
            .map(one -> new ConsentRecord(prefix + one.name, one.revision, one.encoded, false))
            .toList();
    List<Boolean> written = await(client.writeConsentRecords(rows));
    for (int i = 0; i < updates.size(); i++) {
      if (!written.get(i)) {
        lost.add(updates.get(i).name);
      }
    }
    return lost;
  }

  static <T> T decode(String value, Class<T> type) {
    if (Stream.of(FORMAT, WITH_DOUBTS, WITH_ORIGIN).noneMatch(value::startsWith)) {
      throw new IllegalStateException("a later release has written a Consent's record; upgrade");
    }
    byte[] bytes = Base64.getDecoder().decode(value.substring(FORMAT.length()));
    try (var inflated = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      return JSON.readValue(inflated, type);
    } catch (IOException e) {
      throw new UncheckedIOException("a Consent's record is damaged", e);
    }
  }

  private static final class InstantReader extends JsonDeserializer<Instant> {
    @Override
    public Instant deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return Instant.parse(parser.getText());
    }
  }
}
