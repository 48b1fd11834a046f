package io.fenceline.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.fenceline.receipt.Target;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes request bodies field by field. An object mapper is as fast once warm, but would delay a
 * process's first revoke while it inspects the types.
 */
final class Bodies {
  private static final JsonFactory JSON = new JsonFactory();

  private interface Writer<T> {
    void write(JsonGenerator out, T value) throws IOException;
  }

  private Bodies() {}

  static byte[] of(Target target) {
    return object(target, Bodies::target);
  }

  static byte[] of(GrantCalls.Item item) {
    return object(item, Bodies::grant);
  }

  static byte[] of(Search search) {
    return object(search, Bodies::search);
  }

  static byte[] hold(Target target, String caseReference, String reason, @Nullable Integer epoch) {
    return object(
        target,
        (out, unused) -> {
          target(out, target);
          out.writeStringField("case", caseReference);
          out.writeStringField("reason", reason);
          if (epoch != null) {
            out.writeNumberField("epoch", epoch);
          }
        });
  }

  static byte[] closing(long hold, String reason) {
    return object(
        hold,
        (out, unused) -> {
          out.writeNumberField("hold", hold);
          text(out, "reason", reason);
        });
  }

  static byte[] holdsAfter(long after, @Nullable String caseReference) {
    return object(
        after,
        (out, unused) -> {
          out.writeNumberField("after", after);
          if (caseReference != null) {
            out.writeStringField("case", caseReference);
          }
        });
  }

  static byte[] targets(String name, List<Target> targets) {
    return list(name, targets, Bodies::target);
  }

  static byte[] group(List<SingleRevoke> revokes) {
    return list(
        "revokes",
        revokes,
        (out, revoke) -> {
          out.writeStringField("key", revoke.key());
          text(out, "only", revoke.only());
          target(out, revoke.target());
        });
  }

  static byte[] ids(List<Long> ids) {
    return object(
        ids,
        (out, unused) -> {
          out.writeFieldName("ids");
          out.writeArray(ids.stream().mapToLong(Long::longValue).toArray(), 0, ids.size());
        });
  }

  static byte[] grants(List<GrantCalls.Item> grants) {
    return list("grants", grants, Bodies::grant);
  }

  /** A list of items that have been written already. */
  static byte[] joined(String name, List<Buffer> items) {
    Buffer all = Buffer.buffer("{\"" + name + "\":[");
    items.forEach(item -> all.appendBuffer(item).appendByte((byte) ','));
    return all.setByte(all.length() - 1, (byte) ']').appendByte((byte) '}').getBytes();
  }

  private static <T> byte[] list(String name, List<T> items, Writer<T> fields) {
    return object(
        items,
        (out, unused) -> {
          out.writeArrayFieldStart(name);
          for (T item : items) {
            out.writeStartObject();
            fields.write(out, item);
            out.writeEndObject();
          }
          out.writeEndArray();
        });
  }

  private static <T> byte[] object(T value, Writer<T> fields) {
    ByteArrayBuilder bytes = new ByteArrayBuilder();
    try (JsonGenerator out = JSON.createGenerator(bytes)) {
      out.writeStartObject();
      fields.write(out, value);
      out.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void grant(JsonGenerator out, GrantCalls.Item item) throws IOException {
    Grant grant = item.grant();
    target(out, grant.target());
    if (grant.epoch() != 0) {
      out.writeNumberField("epoch", grant.epoch());
    }
    text(out, "ends", Objects.toString(grant.ends(), ""));
    text(out, "extends", Objects.toString(grant.extended(), ""));
    if (grant.after() != 0) {
      out.writeNumberField("after", grant.after());
    }
    if (item.closes() != 0) {
      out.writeNumberField("closes", item.closes());
    }
  }

  private static void search(JsonGenerator out, Search search) throws IOException {
    if (search.requester() != null) {
      out.writeStringField("requester", search.requester());
    }
    target(out, search.target());
    text(out, "from", search.from() == null ? "" : search.from().toString());
    text(out, "until", search.until() == null ? "" : search.until().toString());
    if (search.caseReference() != null) {
      out.writeStringField("case", search.caseReference());
    }
    text(out, "include", search.withHolds() ? "holds" : "");
    out.writeNumberField("after", search.after());
    out.writeNumberField("limit", search.limit());
  }

  private static void target(JsonGenerator out, Target target) throws IOException {
    text(out, "patient", target.patient());
    text(out, "app", target.app());
    text(out, "scope", target.scope());
  }

  private static void text(JsonGenerator out, String name, String value) throws IOException {
    if (!value.isEmpty()) {
      out.writeStringField(name, value);
    }
  }
}
