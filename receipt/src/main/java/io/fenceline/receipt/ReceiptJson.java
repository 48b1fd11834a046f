package io.fenceline.receipt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.stream.Collectors;

/** Reads and writes receipts. Any Jackson mapper gives the same form, but reads less strictly. */
public final class ReceiptJson {
  /** Room for 40,000 components with every text at its longest. */
  public static final int MAX_BYTES = 64 << 20;

  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private ReceiptJson() {}

  public static byte[] write(Receipt receipt) {
    return bytes(receipt);
  }

  public static byte[] write(RollCall rollCall) {
    return bytes(rollCall);
  }

  /** Reads a value, and starts the message of any failure with {@code prefix}. */
  static <T> T read(JsonNode tree, Class<T> type, String prefix) {
    try {
      return MAPPER.treeToValue(tree, type);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(prefix + explain(e), e);
    }
  }

  /** Reads a value, and refuses JSON that says more or less than the value does. */
  static <T> T readExactly(JsonNode tree, Class<T> type) {
    T value = read(tree, type, "");
    Checks.requireSame("", tree, treeOf(value));
    return value;
  }

  /** As it would be read back, since a tree tells an int from a long. */
  static JsonNode treeOf(Object value) {
    return tree(bytes(value));
  }

  static byte[] bytes(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Reads a receipt, without checking its proof.
   *
   * @throws IllegalArgumentException with the place and the cause, if it is not one
   */
  public static Receipt read(byte[] json) {
    return read(tree(json));
  }

  static Receipt read(JsonNode tree) {
    if (!tree.path("format").isInt()) {
      throw new IllegalArgumentException("not a receipt: it has no format number");
    }
    Receipt.requireFormat(tree.get("format").intValue());
    return read(tree, Receipt.class, "not a receipt: ");
  }

  static JsonNode tree(byte[] json) {
    if (json.length > MAX_BYTES) {
      throw new IllegalArgumentException(
          "not a receipt: it is longer than " + MAX_BYTES + " bytes");
    }
    try {
      // Jackson's own decoder accepts overlong UTF-8, which other readers would show differently.
      return MAPPER.readTree(UTF_8.newDecoder().decode(ByteBuffer.wrap(json)).toString());
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("not JSON: " + e.getOriginalMessage(), e);
    } catch (java.nio.charset.CharacterCodingException e) {
      throw new IllegalArgumentException("not JSON: it is not UTF-8", e);
    }
  }

  private static String explain(JsonProcessingException e) {
    if (!(e instanceof JsonMappingException mapping)) {
      return e.getOriginalMessage();
    }
    String place =
        mapping.getPath().stream()
            .map(
                step -> "/" + (step.getFieldName() == null ? step.getIndex() : step.getFieldName()))
            .collect(Collectors.joining());
    if (e instanceof com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException) {
      return place + " is no part of the format";
    }
    if (e.getCause() instanceof NullPointerException missing && missing.getMessage() != null) {
      return missing.getMessage() + (place.isEmpty() ? "" : " from " + place);
    }
    return place + " has a value of the wrong form";
  }
}
