package io.fenceline.receipt;

import java.util.regex.Pattern;

/** Keeps users' text from acting on a terminal, or from hiding or reordering what surrounds it. */
public final class Printable {
  private static final Pattern UNSAFE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Cs}\\p{Zl}\\p{Zp}]");

  private Printable() {}

  /** The text with each control or formatting character spelled out, as in {@code <U+001B>}. */
  public static String of(String text) {
    return UNSAFE
        .matcher(text)
        .replaceAll(found -> "<U+%04X>".formatted(found.group().codePointAt(0)));
  }
}
