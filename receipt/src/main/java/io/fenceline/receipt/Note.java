package io.fenceline.receipt;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A C2SP signed note with exactly one signature. The standard lets a reader skip signatures that it
 * does not know; here that would let anyone add to a receipt.
 */
record Note(String text, String keyName, String signature) {
  private static final String DASH = "\u2014 ";
  private static final Pattern SIGNATURE_LINE = Pattern.compile(DASH + "(\\S+) (\\S+)\n");
  private static final int ID_BYTES = 4;
  private static final int SIGNED_BYTES = ID_BYTES + 64;

  static String sign(String text, SigningKey key) {
    byte[] signed =
        ByteBuffer.allocate(SIGNED_BYTES)
            .put(HexFormat.of().parseHex(key.publicKey().id()))
            .put(key.sign(Encodings.utf8(text)))
            .array();
    return text + "\n" + DASH + key.publicKey().name() + " " + Encodings.base64(signed) + "\n";
  }

  static Note parse(String note) {
    int end = note.lastIndexOf("\n\n") + 1;
    Matcher line = SIGNATURE_LINE.matcher(note.substring(Math.min(end + 1, note.length())));
    if (end == 0 || !line.matches() || note.chars().anyMatch(c -> c < ' ' && c != '\n')) {
      throw new IllegalArgumentException(
          "a signed note must be text, a blank line and one signature");
    }
    return new Note(note.substring(0, end), line.group(1), line.group(2));
  }

  boolean isSignedBy(VerifierKey key) {
    byte[] signed = Encodings.fromBase64(signature, SIGNED_BYTES, "a signature");
    return keyName.equals(key.name())
        && HexFormat.of().formatHex(signed, 0, ID_BYTES).equals(key.id())
        && key.verifies(Encodings.utf8(text), Arrays.copyOfRange(signed, ID_BYTES, SIGNED_BYTES));
  }
}
