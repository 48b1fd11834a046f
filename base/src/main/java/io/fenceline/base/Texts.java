package io.fenceline.base;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The rule for names and identifiers. Guards, agents and the log must all apply the same one. */
public final class Texts {
  public static final int MAX_BYTES = 128;

  private Texts() {}

  /**
   * Checks one text. The message does not quote it, so it is safe to log.
   *
   * @throws IllegalArgumentException naming {@code what} and the cause
   */
  public static void check(String what, String text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException(what + " is missing");
    }
    if (text.length() > MAX_BYTES / 3 && text.getBytes(UTF_8).length > MAX_BYTES) {
      throw new IllegalArgumentException(what + " is over " + MAX_BYTES + " bytes");
    }
    // "p1 " would be revoked with a complete receipt while "p1" stayed readable.
    if (isSpace(text.charAt(0)) || isSpace(text.charAt(text.length() - 1))) {
      throw new IllegalArgumentException(what + " starts or ends with white space");
    }
    for (int i = 0; i < text.length(); i++) {
      if (Character.isISOControl(text.charAt(i))) {
        throw new IllegalArgumentException(what + " holds a control character");
      }
    }
  }

  private static boolean isSpace(char c) {
    return Character.isSpaceChar(c) || Character.getType(c) == Character.FORMAT;
  }
}
