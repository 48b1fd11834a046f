package io.fenceline.api.endpoint;

import static com.fasterxml.jackson.core.JsonToken.END_ARRAY;
import static com.fasterxml.jackson.core.JsonToken.START_ARRAY;
import static com.fasterxml.jackson.core.JsonToken.START_OBJECT;
import static com.fasterxml.jackson.core.JsonToken.VALUE_NUMBER_INT;
import static com.fasterxml.jackson.core.JsonToken.VALUE_STRING;
import static io.fenceline.client.Problem.Kind.INVALID;
import static io.fenceline.client.Problem.Kind.TOO_LARGE;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.common.base.Utf8;
import io.fenceline.api.http.RequestFields;
import io.fenceline.client.ApiProtocol;
import io.fenceline.client.FencelineException;
import io.fenceline.protocol.pb.GrantItem;
import io.fenceline.protocol.pb.RevokeRequest;
import io.fenceline.protocol.pb.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads request bodies in one streaming pass. It is strict, because a misspelt, null or empty field
 * that was passed over would turn the revoke of one grant into the revoke of a patient or an app.
 * Its errors never repeat a value, since that may identify a patient.
 */
public final class RequestReader {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          // Reading a text takes several times its size, and no valid one comes near this.
          .streamReadConstraints(StreamReadConstraints.builder().maxStringLength(64 << 10).build())
          .build();
  private static final List<String> PATIENT_FIELDS = List.of("patient", "app");
  private static final List<String> TARGET_FIELDS = List.of("patient", "app", "scope");
  private static final List<String> KEYED_FIELDS =
      List.of("key", "patient", "app", "scope", "only");
  private static final List<String> GRANT_FIELDS =
      List.of("patient", "app", "scope", "epoch", "ends", "extends", "closes", "after");

  /** What an item of a request may be. */
  public enum Shape {
    /** A grant, or all grants of a patient, of an app or of the two. */
    TARGET,
    /** A patient, and perhaps an app. */
    PATIENT,
    GRANT,
    GRANT_WITH_EPOCH
  }

  private interface Reading<T> {
    T read(RequestReader reader) throws IOException;
  }

  private final JsonParser parser;
  private boolean inList;
  private int index;
  private String key = "";
  private String only = "";

  private RequestReader(JsonParser parser) {
    this.parser = parser;
  }

  /** Reads a body that is one item. */
  public static GrantItem one(byte[] body, Shape shape) {
    return whole(body, reader -> reader.item(shape));
  }

  /** Reads a body that is an object with one list of items. */
  public static List<GrantItem> batch(byte[] body, String list, Shape shape) {
    List<GrantItem> items = whole(body, reader -> reader.list(list, _ -> reader.item(shape)));
    if (items.isEmpty()) {
      throw INVALID.because("'" + list + "' is empty");
    }
    return items;
  }

  /** Reads a body that is an object with a list of targets, each of which may have a key. */
  public static List<RevokeRequest> group(byte[] body) {
    List<RevokeRequest> revokes =
        whole(body, reader -> reader.list("revokes", RequestReader::keyed));
    if (revokes.isEmpty() || revokes.size() > ApiProtocol.MAX_GROUP) {
      throw INVALID.because("'revokes' takes 1 to " + ApiProtocol.MAX_GROUP + " items");
    }
    return revokes;
  }

  /** Reads the ids of the receipts that a line of a call stream waits for. */
  static List<Long> ids(byte[] body) {
    List<Long> ids =
        whole(
            body,
            reader -> reader.list("ids", _ -> reader.currentId("it must be the id of a receipt")));
    if (ids.isEmpty() || ids.size() > ApiProtocol.MAX_GROUP) {
      throw INVALID.because("'ids' takes 1 to " + ApiProtocol.MAX_GROUP + " items");
    }
    return ids;
  }

  /** Reads a body that is an object with one list of texts, which may be empty. */
  public static List<String> texts(byte[] body, String list) {
    return whole(body, reader -> reader.list(list, _ -> reader.currentText(list)));
  }

  /**
   * Reads a body that is an object with one list, which may be empty, of what {@link #fields}
   * reads.
   */
  static List<RequestFields> objects(byte[] body, String list, List<String> names) {
    return whole(body, reader -> reader.list(list, _ -> reader.flat(names)));
  }

  /** Reads a flat object of texts and whole numbers, all optional, as texts. */
  public static RequestFields fields(byte[] body, List<String> names) {
    return whole(body, reader -> reader.flat(names));
  }

  /** A field's name if it looks like one. Anything else might be an identifier, or be huge. */
  public static String quote(String name) {
    return name.matches("[A-Za-z_-]{1,32}") ? " '" + name + "'" : "";
  }

  private static <T> T whole(byte[] body, Reading<T> reading) {
    // Jackson would read overlong forms, and so see other text than every other reader does.
    if (!Utf8.isWellFormed(body)) {
      throw INVALID.because("the body is not valid UTF-8");
    }
    try (JsonParser parser = JSON.createParser(body)) {
      RequestReader reader = new RequestReader(parser);
      try {
        reader.expect(parser.nextToken(), START_OBJECT, "the body must be a JSON object");
        T value = reading.read(reader);
        if (parser.nextToken() != null) {
          throw INVALID.because("there is more after the body's JSON object");
        }
        return value;
      } catch (StreamConstraintsException _) {
        throw reader.invalid("a name, a text or a number is far too long");
      } catch (IOException _) {
        throw reader.invalid(
            "the body is not valid JSON at line %d, column %d"
                .formatted(
                    parser.currentLocation().getLineNr(), parser.currentLocation().getColumnNr()));
      }
    } catch (IOException _) {
      throw INVALID.because("the body is not valid JSON");
    }
  }

  private <T> List<T> list(String name, Reading<T> element) throws IOException {
    String first = parser.nextFieldName();
    if (!name.equals(first)) {
      throw first == null ? invalid("'" + name + "' is missing") : unknown(first, List.of(name));
    }
    expect(parser.nextToken(), START_ARRAY, "'" + name + "' must be a list");
    List<T> items = new ArrayList<>();
    inList = true;
    for (; parser.nextToken() != END_ARRAY; index++) {
      if (index == ApiProtocol.MAX_BATCH) {
        throw TOO_LARGE.because("a batch holds at most " + ApiProtocol.MAX_BATCH + " items");
      }
      items.add(element.read(this));
    }
    inList = false;
    String second = parser.nextFieldName();
    if (second != null) {
      throw name.equals(second) ? twice(name) : unknown(second, List.of(name));
    }

    return items;
  }

  private RevokeRequest keyed() throws IOException {
    key = "";
    only = "";
    Target target = item(Shape.TARGET, KEYED_FIELDS).getTarget();
    if (!key.isEmpty() && !ApiProtocol.isIdempotencyKey(key)) {
      throw invalid(ApiProtocol.IDEMPOTENCY_KEY_RULE);
    }
    return RevokeRequest.newBuilder()
        .addTargets(target)
        .setIdempotencyKey(key)
        .setOnlyTicket(only)
        .build();
  }

  private GrantItem item(Shape shape) throws IOException {
    return item(
        shape,
        shape == Shape.GRANT_WITH_EPOCH
            ? GRANT_FIELDS
            : shape == Shape.PATIENT ? PATIENT_FIELDS : TARGET_FIELDS);
  }

  private GrantItem item(Shape shape, List<String> names) throws IOException {
    expect(parser.currentToken(), START_OBJECT, "an item must be an object");
    Target.Builder target = Target.newBuilder();
    GrantItem.Builder item = GrantItem.newBuilder();
    int seen = 0;
    for (String name; (name = parser.nextFieldName()) != null; ) {
      int place = names.indexOf(name);
      if (place < 0) {
        throw unknown(name, names);
      }
      if ((seen & 1 << place) != 0) {
        throw twice(name);
      }
      seen |= 1 << place;
      switch (name) {
        case "patient" -> target.setPatient(text(name));
        case "app" -> target.setApp(text(name));
        case "scope" -> target.setScope(text(name));
        case "key" -> key = text(name);
        case "only" -> only = text(name);
        case "ends" -> item.setEndsMicros(micros(name));
        case "extends" -> item.setExtendsMicros(micros(name));
        case "closes" -> item.setCloses(holdId(name));
        case "after" -> item.setAfter(holdId(name));
        default -> item.setEpoch(epoch());
      }
    }
    checkShape(target, shape);
    return item.setTarget(target).build();
  }

  private void checkShape(Target.Builder target, Shape shape) {
    boolean patient = !target.getPatient().isEmpty();
    boolean app = !target.getApp().isEmpty();
    boolean scope = !target.getScope().isEmpty();
    if (patient && (shape == Shape.PATIENT || (app && scope))) {
      return;
    }
    if (shape != Shape.TARGET) {
      throw invalid("'" + (!patient ? "patient" : !app ? "app" : "scope") + "' is missing");
    }
    if (scope || !(patient || app)) {
      throw invalid(
          "give 'patient', 'app' and 'scope' for a grant, or 'patient', 'app' or both for all of their grants");
    }
  }

  private RequestFields flat(List<String> names) throws IOException {
    expect(parser.currentToken(), START_OBJECT, "an item must be an object");
    Map<String, String> values = new HashMap<>();
    for (String name; (name = parser.nextFieldName()) != null; ) {
      if (!names.contains(name)) {
        throw unknown(name, names);
      }
      boolean number = parser.nextToken() == VALUE_NUMBER_INT;
      if (values.put(name, number ? parser.getText() : currentText(name)) != null) {
        throw twice(name);
      }
    }
    return new RequestFields(values, "field");
  }

  private String text(String name) throws IOException {
    parser.nextToken();
    return currentText(name);
  }

  private String currentText(String name) throws IOException {
    if (parser.currentToken() != VALUE_STRING || parser.getTextLength() == 0) {
      throw invalid("'" + name + "' must be text, and not empty");
    }
    String text = parser.getText();
    try {
      // In UTF-8 a lone surrogate would become '?', and two identifiers would be one.
      var _ = Utf8.encodedLength(text);
    } catch (IllegalArgumentException _) {
      throw invalid("'" + name + "' holds half of a surrogate pair");
    }
    return text;
  }

  private long micros(String name) throws IOException {
    try {
      return ApiProtocol.endMicros(text(name));
    } catch (IllegalArgumentException e) {
      throw invalid("'" + name + "' " + e.getMessage());
    }
  }

  private long holdId(String name) throws IOException {
    parser.nextToken();
    return currentId("'" + name + "' must be the id of a hold");
  }

  private long currentId(String rule) throws IOException {
    if (parser.currentToken() != VALUE_NUMBER_INT
        || parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
        || parser.getLongValue() < 1) {
      throw invalid(rule);
    }
    return parser.getLongValue();
  }

  private int epoch() throws IOException {
    if (parser.nextToken() != VALUE_NUMBER_INT
        || parser.getNumberType() != JsonParser.NumberType.INT
        || parser.getIntValue() < 0) {
      throw invalid("'epoch' must be a whole number from 0 to " + Integer.MAX_VALUE);
    }
    return parser.getIntValue();
  }

  private void expect(JsonToken found, JsonToken wanted, String otherwise) {
    if (found != wanted) {
      throw invalid(otherwise);
    }
  }

  private FencelineException unknown(String name, List<String> names) {
    return invalid("unknown field" + quote(name) + "; the fields are " + String.join(", ", names));
  }

  private FencelineException twice(String name) {
    return invalid("'" + name + "' is given twice");
  }

  private FencelineException invalid(String why) {
    return INVALID.because(!inList ? why : "item " + (index + 1) + ": " + why);
  }
}
