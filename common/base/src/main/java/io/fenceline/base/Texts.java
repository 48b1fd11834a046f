package io.fenceline.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;

/** The rule for names and identifiers. Guards, agents and the log must all apply the same one. */
public final class Texts {
  public static final int MAX_BYTES = 128;

  /** A SMART on FHIR scope list names many resources, each perhaps with a search. */
  public static final int MAX_SCOPE_BYTES = 4_096;

  private Texts() {}

  /** The one form of all texts that Unicode calls canonically equal: NFC. Letter case matters. */
  public static String canonical(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 0x7f) {
        return Normalizer.normalize(text, Normalizer.Form.NFC);
      }
    }
    return text;
  }

  /** A scope is a set of words with spaces between them (RFC 6749, 3.3). This sorts them. */
  public static String canonicalScope(String scope) {
    String text = canonical(scope);
    if (text.indexOf(' ') < 0) {
      return text;
    }
    Set<String> words = new TreeSet<>(Arrays.asList(text.split(" ", -1)));
    words.remove("");
    return String.join(" ", words);
  }

  /** As {@link #check}, for a patient or an app, which may be too long in one form alone. */
  public static void checkName(String what, String name) {
    boolean shrinks = isOver(name, MAX_BYTES) && name.length() <= MAX_SCOPE_BYTES;
    check(what, shrinks ? canonical(name) : name);
  }

  /** As {@link #check}, with the longer limit of a scope. */
  public static void checkScope(String what, String scope) {
    check(what, scope, MAX_SCOPE_BYTES);
  }

  /**
   * Checks one text. The message does not quote it, so it is safe to log.
   *
   * @throws IllegalArgumentException naming {@code what} and the cause
   */
  public static void check(String what, String text) {
    check(what, text, MAX_BYTES);
  }

  private static void check(String what, String text, int maxBytes) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException(what + " is missing");
    }
    if (isOver(text, maxBytes)) {
      throw new IllegalArgumentException(what + " is over " + maxBytes + " bytes");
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

  private static boolean isOver(String text, int maxBytes) {
    return text.length() > maxBytes / 3 && text.getBytes(UTF_8).length > maxBytes;
  }

  private static boolean isSpace(char c) {
    return Character.isSpaceChar(c) || Character.getType(c) == Character.FORMAT;
  }
}
