package io.fenceline.receipt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;

/** Encodings in which no two texts stand for the same bytes, so that no edit goes unnoticed. */
final class Encodings {
  private Encodings() {}

  /** {@code getBytes} alone would turn half a surrogate pair into a question mark. */
  static byte[] utf8(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (!new String(bytes, UTF_8).equals(text)) {
      throw new IllegalArgumentException("a text is not valid Unicode");
    }
    return bytes;
  }

  static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  static byte[] fromBase64(String text, String what) {
    try {
      byte[] bytes = Base64.getDecoder().decode(text);
      if (base64(bytes).equals(text)) {
        return bytes;
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(what + " is not base64", e);
    }
    throw new IllegalArgumentException(what + " is not canonical base64");
  }

  static byte[] fromBase64(String text, int length, String what) {
    byte[] bytes = fromBase64(text, what);
    if (bytes.length != length) {
      throw new IllegalArgumentException(what + " has " + bytes.length + " bytes, not " + length);
    }
    return bytes;
  }
}
